# FO1: a changed `suppress_s` does not apply to running suppressions

**Found by.** A model tester.

**Symptom.** After `pipeline apply` had lowered `suppress_s` from 86,400 to 10, 20 hourly matches gave no alert. A raised value repeated each alert once.

**Cause.** An entry of `ExpiringTable` kept the lifetime of its insertion, which the snapshot stores. The subdomain counts (`window_s`) and the
periods (`max_period_s`) had the same mistake. `MirrorFilter` has constant lifetimes. `WindowTable` has `window_s` in its keys, so a new value
starts new windows at once; that is unchanged.

**Fix.** A match sets its entry's lifetime to the rule's current value before it tests it. A sweep could erase the entry before that match, so on
loading, a lifetime that no rule has becomes the longest `suppress_s`. The two host tables take their lifetimes from the settings on loading.
Without a change of settings each step does nothing, and the snapshot format is the same.

**Still open.** An entry does not name its rule. If `suppress_s` is raised while another rule keeps the old value, as default alerts do with 600,
3,600 and 86,400, and no match comes before the old time ends, a sweep can erase the entry, and the alert repeats once. Not tried: the `signature_id`
in place of the entry's match count, which changes the meaning of a stored field; and keeping every entry for the longest `suppress_s`, which changes
evictions without a change of rules.

**Cost.** One more table lookup per match. The entries of a changed or removed rule can stay for the longest `suppress_s`, within `max_suppression_entries`.

**Tests.** `Rules.ApplyALoweredSuppressionToEarlierAlerts`, `Rules.ApplyARaisedSuppressionToEarlierAlerts`, `Features.ApplyARaisedMaxPeriodToEarlierConnections`
and `Features.ApplyAChangedWindowToEarlierSubdomains` fail without the fix. `KnownIssue.SuppressionThatIsRaisedFromASharedValueOutlastsASweep` shows the rest.
