# `stream close` succeeded before its commit

**Found by:** Three model testers (also SP12 and OP19).

**Symptom:** The command exited with 0, the primary failed, and the stream stayed open.

**Cause:** Close, abort and `quarantine delete` answered after the local append.

**Fix:** Their answers have `is_committed`. The commands repeat the request for the same generation until it is true,
and otherwise exit with 11 and say that it may still take effect.

**Cost:** About 100 ms per command.

**Test:** `test_close_does_not_succeed_without_its_commit`.
