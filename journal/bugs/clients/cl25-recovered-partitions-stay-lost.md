# CL25: a reader reports recovered partitions as lost

**Found by.** A model tester.

**Symptom.** Exit status 11 on a healthy cluster.

**Cause.** A counter was never decremented.

**Fix.** The count follows the current map.

**Test.** `test_running_readers_neither_repeat_nor_fail_after_a_recovery`.
