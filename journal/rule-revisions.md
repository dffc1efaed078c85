# Changing what rules and models mean

## Problem

A trial as a new user found detections that vanished with exit status 0: one custom rule removed all 12 default alerts;
`sni = "*.microsoft.com"` gave 0 alerts where `suffix` gave 24; an allowlist missed a ClientHello without a name. With
XGBoost 3.4.2, 58 of 1,713 labels of a dropout model were wrong, and 224 of an early-stopped one.

Each fix changes the meaning of text that running clusters have stored in a pipeline version. A replayed chunk must give
the same result (I9), and a node that refuses a stored version stops its streams.

## Options for stored versions

| Option | Why not |
| --- | --- |
| Apply the new meaning everywhere | A stored copy of the default rules collides with the default signatures, and a stored rule that never matched stops the stage. |
| Rewrite stored text at the upgrade | It can add `use_default_rules = false` and presence tests, but needs a second rule compiler and a map migration that every saved map must agree on. |
| A field in `PipelineSpec` | A stage gets only its settings, so the stage API would change for one built-in stage. |
| Rename the settings | Users' configuration files would keep the faulty meaning. |
| **A `revision` key that the configuration reader adds** | Chosen. Stored settings lack it and keep their meaning; the same file, applied again, is a new version with the new one. It costs a few branches at load time and none per event. |

Settings without rules or a model get no key, because the default rules mean the same in both revisions. Redaction applies
to both: it changes no detection, and an upgraded cluster must not go on copying passwords.

## Choices within the rules

- **A custom alert with a default's number is refused**, unless that number is disabled. Overriding by number was the first
  idea, but Suricata users number local rules from 1000001, which would silently remove the port-scan alert.
- **A negated condition passes a missing value.** Alone, that makes `rcode.is_not = "NOERROR"` match every query, so such a
  rule gets an implied `type`.
- **`*.name` and a trailing dot match; other patterns are refused.** The two have one meaning in DNS and in certificates.
  `contains` stays unchecked apart from `*`, because `hostname.contains = "${jndi:"` is a real rule.
- **An empty rules file is accepted.** It now adds nothing to the defaults, and a file whose rules are all commented out is
  ordinary.
- The checks look at one attribute at a time, plus the DNS type. They do not prove a rule satisfiable: `app_proto = "dns"`
  in an HTTP rule is accepted.
- **Redaction goes by parameter name.** Redacting every value is safer, but removes the evidence from most URL alerts.

## Models

`weight_drop` is multiplied into the leaves at load time, so prediction costs the same. `best_iteration` is ambiguous:
`XGBClassifier.predict` stops there and `Booster.predict` does not. It is honored, because whoever stopped early wanted
that iteration, and the trees after it are the ones that made the validation loss worse. The dropout fault came from an
ignored field, so unknown fields of the ensemble and its trees are now refused.

## Cost

Instructions in the stage's `process`, by callgrind, without link-time optimization:

| Build | 60 MB of mixed traffic | 31,902 one-packet flows |
| --- | --- | --- |
| Before | 11.05 million | 460 million |
| With the missing-value, trailing-dot and wildcard branches | 11.13 million | 468 million |
| Also with a precomputed result per `app_proto` value | 10.23 million | 388 million |
