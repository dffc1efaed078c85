# RO6: after a restore, each restart reports it again

**Found by.** A model tester.

**Symptom.** `export` repeated the notice until the partition had a new result.

**Cause.** The notice's cursor is no result's index, so after the next start it looked rolled back too.

**Fix.** A partition logs the last 16 start indexes that it has given to readers. Logging every start was rejected: it costs an
entry in each of 4,096 partitions, although hardly any start is a restore.

**Tests.** `test_restore_is_reported_once`, `RestoreIsReportedOnceThroughLaterStarts`.
