# A planned change of a primary stalled a stream for 12 to 18 s

**Found by:** A model tester.

**Symptom:** SIGTERM of the sink primary, or balancing, restarted a large-state stream from an old checkpoint.

**Cause:** A swap of primaries takes no checkpoint, and the replay had no time bound.

**Fix:** The replay is now bounded by stage time; see journal/bugs/ingress/hi10-unbounded-replay.md. The lower limit of 0.3 s is for this
case.

**Other attempts and limits:** A fixed bound of 1 s came first, and cannot meet the 1 s of a rolling restart. A
handshake in which the controller waits for a checkpoint was not built: the stream would wait for a heartbeat and a move
round, about as long as the replay, and its state would still be restored. So state that takes over a second to send
stalls for longer than 1 s; `DrainStallsAStreamWhoseStateTakesSecondsToSendForUnder1Second` is expected to fail.

**Cost:** That of the checkpoints.

**Test:** `DrainOfEitherPrimaryStallsTheStreamForUnder1Second` in `tests/ingress/stream_progress_test.cpp`.
