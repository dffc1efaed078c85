# RO6: after a restore, each restart reports it again

**Found by.** A model tester.

**Symptom.** `export` repeats the notice until the partition has a new result.

**Cause.** The notice's cursor is no result's index, so after the next start it looks rolled back too.

**Fix.** None yet; the sink would have to keep its earlier offsets.

**Test.** `test_restore_is_reported_once`, which is expected to fail.
