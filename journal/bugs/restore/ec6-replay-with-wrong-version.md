# A recovery replayed a stream with the wrong pipeline version

**Found by:** The simulator, seed 24223601 (also EE3).

**Symptom:** Result 16 differed from the sequential computation.

**Cause:** Traced at `ab4c5db`: results 0 to 10 had version 1, and 11 to 15 version 2. The recovery restored the record
with version 1 and all 19 chunks, without the checkpoint at 11. Version 1 was pruned, so ingress replayed everything
with version 3. Without the pruning, version 1 would have been wrong too.

**Fix:** The sink stores the highest version of a stream's routes. If that is above the stream's, or the stream's is
pruned, and a replay is needed, ingress aborts the stream.

**Cost:** Its chunks without a result are lost, and reported.

**Test:** `StreamThatHasLostItsChangeOfVersionIsAbortedAndNotReplayed` in `tests/ingress/stream_progress_test.cpp`.
