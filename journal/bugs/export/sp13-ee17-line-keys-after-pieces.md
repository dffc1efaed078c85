# SP13, EE17: a result that follows stored pieces repeats their line keys

**Found by.** A model tester.

**Symptom.** After `stream abort`, a quarantine or a change of version within a large result, `event_index` began at 0 again.

**Cause.** Stored pieces cannot be withdrawn, and the sink did not number the new lines.

**Fix.** The sink numbers them from the size of those pieces in bytes. That exceeds their line count, is stored already, and
is the same in every replay. Counting lines would cost a pass over every result. The comparison of OP5 removes the events
that a new version repeats.

**Test.** `PiecesTest.ResultAfterPiecesRepeatsNoEventIndex`.
