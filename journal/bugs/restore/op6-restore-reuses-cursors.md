# OP6: after a restore, `export` skips new results

**Found by.** A model tester.

**Symptom.** After a restore of all data directories, 40 of 100 new results were missing, with exit status 0.

**Cause.** The restored log used indexes again that the destination's cursors had passed. The sink only waited until its end
reached such a cursor.

**Fix.** Whenever a sink partition starts from its disks, the controller raises its index offset to the wall time in
microseconds. A cursor in the skipped range gets a recovery notice and every later result. One beyond the end of a proved
primary is refused. Detecting only a cursor beyond the end was rejected, because the reader may return after the indexes are
used again. A cluster that is restored together with its clock can still reuse indexes; nothing that it stores distinguishes
that from the first run.

**Test.** `MissingResultsTest.CursorFromAfterABackupGetsANoticeAndEveryNewResult`, `.CursorBeyondTheEndIsRefused`,
`PartitionRepairTest.StartFromDisksRaisesTheIndexOffset`.
