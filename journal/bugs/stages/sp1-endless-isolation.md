# Isolation never ended, and streams beyond the child process limit stalled

**Found by:** A model tester.

**Symptom:** After two stage restarts during a consumer outage, 70 to 123 of 400 streams never resumed.

**Cause:** Two lost hops isolated healthy streams that only waited for the sink. Every call in a child process then
counted as slow, so no isolation ended, and a shard refused routes beyond `worker.max_sandbox_count`.

**Fix:** Progress reports say whether a call was slow. A hop that is lost while the stream waits for the sink is no
evidence. Routes queue for a child process, and the oldest holders are asked to checkpoint and release theirs. The
minimum isolation time doubles with each reported call, which covers a slow `create_processor`.

**Cost:** A turn costs a checkpoint and a process start.

**Test:** `IsolationOfALiveStreamEnds`, `IsolatedStreamsTakeTurnsInTheChildProcesses` and
`HopsThatAreLostWhileTheSinkIsFullIsolateNoStream` in `tests/ingress/stream_progress_test.cpp`.
