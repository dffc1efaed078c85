# SY5: one `accept` error ends the admin API

**Found by.** A model tester.

**Symptom.** After ENFILE, the node had no `/healthz`.

**Cause.** cpp-httplib closes its listener then.

**Fix.** The new server retries after any error.

**Test.** `test_listener_outlasts_an_accept_error`.
