# EE19: results repeat after `cluster recover`

**Found by.** A model tester, from the journal and the documents.

**Symptom.** `results` and both libraries returned recomputed results again.

**Cause.** Only `export` kept stream positions.

**Fix.** The filter moved into ResultReader, which all C++ readers use, and Python has the same. A library reader that
restarts between the two copies has only its cursors, so it gets the recovery notice and the repeat, with equal line keys.

**Test.** `test_running_readers_neither_repeat_nor_fail_after_a_recovery`.
