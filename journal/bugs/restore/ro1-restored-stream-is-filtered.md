# RO1: after a restore, `export` drops the new results of a stream that was open in the backup

**Found by.** A model tester.

**Symptom.** Ten queries that were accepted after the restore were never exported.

**Cause.** The stream used its sequences again, and readers took them for the repeats of a recovery.

**Fix.** A rollback's notice has `wall_time_s`, and a reader then forgets the partition's stream positions. Input that a tap
sends again after the restore is therefore exported again; a loss would be worse. Tying each position to content was not
built. That was incomplete and repeated results, so [origins](rz1-rz2-results-after-a-restore.md) have replaced it.

**Test.** `test_stream_that_was_open_in_a_backup_is_exported`.
