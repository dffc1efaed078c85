# An abort during the commit of a quarantined result never ended

**Found by:** A model tester.

**Symptom:** The stream stayed `closed`, without its last result.

**Cause:** The poison detector still held the chunks after the quarantined one, including the abort's last chunk.

**Fix:** An abort resets the detector and the failure count.

**Cost:** None.

**Test:** `AbortEndsAStreamWhoseQuarantinedChunkHasAnUnreportedResult` in `tests/ingress/stream_progress_test.cpp`.
