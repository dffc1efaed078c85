# PO2: after a recovery and then a restore, `export` was refused, and a new consumer name skipped results

**Found by.** A model tester.

**Symptom.** `export` exited 77 with a false cause. Under a new consumer name it dropped every result of the recovered partitions.

**Cause.** A recovery added 2^40 to indexes that count microseconds, which is 12.7 days. The backup did not know the recovery, so the
destination's cursors were in its future. A predecessor's cursor was compared as a plain number.

**Fix.** A recovery of a sink partition continues at the wall time, like any start from disks. A predecessor covers only the indexes
outside its [skipped ranges](po1-return-to-later-disks.md).

**Cost.** A recovery now relies on the clock, unless that is at or before the last start, where it still adds 2^40. An index repeats only if the
clock shows fewer microseconds since that start than the partition has had entries.

**Tests.** `test_return_to_later_disks_delivers_their_unread_results[recover]`, `RecoveryContinuesAtTheWallTimeIfThatHasAdvanced`.
