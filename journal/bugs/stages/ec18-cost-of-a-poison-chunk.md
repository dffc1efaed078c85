# A poison chunk costs a node, a chunk's events and a long stall

**Found by:** A model reviewer, from the journal and the documents (also EE18).

**Symptom:** With 150 ms of delay per hop, a quarantine stalled its stream for 12 s.

**Cause:** After a crash or hang in the node, the chunk had to fail twice more in a child process, each time on a new
route.

**Fix:** Partly fixed. The node's report now holds the chunk, so one failure in a child process decides. That saves a
route and, for a hang, one `call_timeout_s`.

**What remains, and why:** Nothing else was tried.

| Cost | Why it remains |
| --- | --- |
| A hang stalls its stream for over 10 s | The stream is isolated after about 0.5 s, and the call in the child process then gets all of `call_timeout_s`, 10 s by default. Deciding sooner would quarantine the chunks of slow calls that return in time. A lower `call_timeout_s` shortens the stall; the default stays, because valid stages may rely on it. |
| The first crash or hang ends a node | Stages run in the node's process, where a thread that crashes or hangs cannot be ended alone. One child process per shard for all streams would save the node, but every byte would cross a process boundary, and the shard's other streams would still be replayed. That redesign of the worker was neither built nor measured. |
| The chunk's events are missing | Only the stage that fails can compute them. The chunk is kept in quarantine, and its result is an `error` event. |

**Cost:** None.

**Test:** `CrashingChunkIsQuarantinedAfterOneFailureInAChildProcess` in `tests/ingress/stream_progress_test.cpp`.
`HangingChunkStallsItsStreamForUnder10Seconds` is expected to fail.
