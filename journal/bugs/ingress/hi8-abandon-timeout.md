# Each new primary restarted the abandon timeout

**Found by:** Three model testers (also SP15 and OP22).

**Symptom:** A stream without a tap stayed open while its partition moved.

**Cause:** The time of the disconnection was only in memory.

**Fix:** The stream's record has the time without a tap, on a `DurableClock`.

**Other attempts and limits:** Rejected: logging the wall time, because a clock step would close streams.

**Cost:** At most 256 record writes per abandoned stream.

**Test:** `AbandonTimeoutSpansChangesOfThePrimary` in `tests/ingress/stream_progress_test.cpp`.
