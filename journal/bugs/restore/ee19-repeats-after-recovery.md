# EE19: results repeat after `cluster recover`

**Found by.** A model tester, from the journal and the documents.

**Symptom.** `results` and both libraries returned recomputed results again.

**Cause.** Only `export` kept stream positions.

**Fix.** The filter moved into ResultReader, which all C++ readers use, and Python has the same.

A library reader that restarts between the two copies has only its cursors. An index cannot say which results of which streams it
covers once the sink has lost them, so the map of cursors now holds the positions too, under keys that are no partitions. A new
call for the positions was rejected, because existing programs would not make it. A checksum ties them to the index, so that a
caller who lowers an index gets the results again.

**Cost.** About seven more entries per open stream, and for the last ended stream of each partition. A program that takes every key
for a partition must change.

**Tests.** `test_running_readers_neither_repeat_nor_fail_after_a_recovery`, `test_reader_that_restarts_with_its_cursors_*`, `CursorMap`.
