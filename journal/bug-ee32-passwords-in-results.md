# Secrets with unlisted names reached alerts

**Found by** a model that reviewed the journal and the manual.

**Symptom.** `auth=` and `key=` kept their values in `alert.matched`. `http.url` has every value.

**Cause.** Redaction goes by parameter name, and the list was short.

**Fix.** The list also has keys, authorizations, sessions, signatures and one-time passwords, and short names count as the
last word of `user[pw]` or of a JSON member.

**No complete fix.** A secret under an arbitrary name cannot be told from another value. Redacting every value would remove
the evidence from most URL alerts, and `http.url` is defined as the URL that was sent.

**Test.** `UrlRedaction.ReplacesNestedPasswordsAndKeys`.
