# A password in a nested URL reached alerts

**Found by** a model tester.

**Symptom.** `/import?source=ftp://user:password@host/` was copied to `alert.matched`.

**Cause.** Only a leading authority was examined, and escapes were decoded once.

**Fix.** An authority is recognized after any two slashes, and at the start of the URL or a value, at any depth of
percent-encoding.

**Cost.** A value such as `from:bob@a.test` is redacted too.

**Tests.** `UrlRedaction.ReplacesNestedPasswordsAndKeys`.
