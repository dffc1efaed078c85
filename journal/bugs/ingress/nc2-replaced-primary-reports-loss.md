# A replaced primary told a tap that its stream was lost

**Found by:** A model tester.

**Symptom:** An ingress node that only clients could reach refused reconnecting taps with "no longer has the stream".

**Cause:** It answered from its own state, without knowing that it had been replaced.

**Fix:** An OpenStream waits for a proof of leadership, unless it creates a name's first stream or resumes the tap's
own, whose answers wait for a commit.

**Cost:** One round trip to the backup for a rerun or a query.

**Test:** `PrimaryThatIsCutOffDoesNotReportAStreamAsLost` in `tests/ingress/stream_progress_test.cpp`.
