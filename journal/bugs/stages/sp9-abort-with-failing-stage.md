# An abort did not end a stream whose stage cannot start

**Found by:** A model tester.

**Symptom:** `stream abort` exited with 0, and the stream stayed `failed`.

**Cause:** The abort's last chunk had to pass the failing stage.

**Fix:** The route of an aborted stream leads straight to the sink, which writes the `error` and the `chunk` event.

**Cost:** Ingress opens a link to that sink. Plugins no longer see an abort.

**Test:** `AbortNeedsNoStage` in `tests/ingress/stream_progress_test.cpp`.
