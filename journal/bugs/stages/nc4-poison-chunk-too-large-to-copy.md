# A poison chunk whose copy did not fit was retried forever

**Found by:** A model tester.

**Symptom:** A 60 MB chunk in a 128 MiB log had no result after 65 attempts.

**Cause:** The quarantine entry needed a second copy of the chunk.

**Fix:** Without space for the copy, the entry names the chunk's own entry, which stays until `quarantine delete`.

**Cost:** A stream's chunks are released in order, so its later ones stay too, and count as quarantined bytes.

**Test:** `ChunkThatIsTooLargeToCopyIsQuarantinedAndStaysUntilItIsDeleted` in `tests/ingress/stream_progress_test.cpp`.
