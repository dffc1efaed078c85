# A poison chunk costs a node, a chunk's events and a long stall

**Found by:** A model reviewer, from the journal and the documents (also EE18).

**Symptom:** With 150 ms of delay per hop, a quarantine stalled its stream for 12 s.

**Cause:** After a crash or hang in the node, the chunk had to fail twice more in a child process, each time on a new
route.

**Fix:** Partly fixed. The node's report now holds the chunk, so one failure in a child process decides. That saves a
route and, for a hang, one `call_timeout_s`.

**Other attempts and limits:** The rest has no fix in this design. A call is valid until `call_timeout_s`, 10 s by
default, so a hang cannot be decided within 10 s (`HangingChunkStallsItsStreamForUnder10Seconds` is expected to fail).
The first crash is in the node unless every stream has a process of its own, which 30,000 streams rule out. The events
of the chunk need the stage that fails.

**Cost:** None.

**Test:** `CrashingChunkIsQuarantinedAfterOneFailureInAChildProcess` in `tests/ingress/stream_progress_test.cpp`.
