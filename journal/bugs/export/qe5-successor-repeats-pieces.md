# QE5: a new consumer name repeated its predecessor's pieces

**Found by** a model tester: an exporter was killed within a result in pieces, a backup was restored, and a new name repeated 4,850 rows.

**Cause.** A successor asked only whether a predecessor had the whole result.

**Fix.** It asks how many bytes of it they have, with the code that a reader applies to its own positions.

**The same mistake elsewhere.** A successor also ignored the [start of a cut line](../sink/ec10-ee21-cut-line-at-restart.md) that its predecessor had stored, and
reported that line as lost. It now continues it.

**Tests.** `Predecessors.PieceThatAPredecessorHasStoredIsRecognized`, `test_line_larger_than_the_sinks_log_outlasts_a_new_consumer_name`.
