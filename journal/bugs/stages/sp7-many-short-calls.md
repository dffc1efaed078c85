# A chunk of many short calls was restarted forever

**Found by:** A model tester.

**Symptom:** A chunk that took a plugin 20 s had no result after 70 s.

**Cause:** Only isolated routes reported progress, so ingress reset the route after 8 s.

**Fix:** Every hop reports the time that it has spent on a route's chunks. Work on the oldest chunk without a result
counts as progress.

**Cost:** At most one message per 20 ms of stage time.

**Test:** `ChunkOfManyShortCallsFinishes` in `tests/ingress/stream_progress_test.cpp`.
