# Secrets with unlisted names reached alerts

**Found by** a model that reviewed the journal and the manual.

**Symptom.** `auth=` and `key=` kept their values in `alert.matched`. `http.url` has every value.

**Cause.** Redaction goes by parameter name, and the list was short.

**Fix.** The list also has keys, authorizations, sessions, signatures and one-time passwords, and short names count as the
last word of `user[pw]` or of a JSON member.

**No complete fix.** `/a?p=hunter2` is a search for one server and a login for another, and the capture is the same. A function of the URL
that hides every secret must therefore hide every value, and the path too, which can hold a token.

**Failed attempt.** Redacting every parameter's value passes `KnownIssue.SecretWithAnUnlistedNameIsRedacted`, and fails
`Alerts.DoNotCopyPasswords` and both `UrlRedaction` tests. `alert.matched` is documented as the value that the rule tested, and a rule on
an injection or a file name would lose its evidence. The `http` event would still have the secret, because `http.url` is the URL that was sent.

**Test.** `UrlRedaction.ReplacesNestedPasswordsAndKeys`.

**Later.** [0.4.0](../../wrong-results.md) replaced this fix and its tests.
