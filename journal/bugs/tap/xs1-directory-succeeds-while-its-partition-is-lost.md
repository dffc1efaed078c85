# XS1: a directory's rerun exited 0 while every copy of its partition was lost

**Found by** a model tester. A regression of [WO2](../storage/wo2-returning-disks-are-no-loss.md)'s fix.

**Symptom.** A run without a new file said that it was waiting, and exited 0 at once. Its 50 accepted packets were never delivered.

**Cause.** The comparison of the ledger with the cluster counted as done when it began. Its interruption no longer reported a failure.

**Fix.** The comparison is repeated while the partition is lost, and the time counts towards `--timeout-s`.

**Test.** `test_directory_fails_while_its_partition_is_lost`.
