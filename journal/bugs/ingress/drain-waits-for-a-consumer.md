# The drain of a stage node waited for a stopped consumer

**Found by.** A model tester, as a lead. A scripted simulation confirmed it.

**Symptom.** `node drain` and SIGTERM of a stage node lasted until `node.drain_timeout_s` if one stream waited for a full sink.

**Cause.** A move ends at a checkpoint, which needs the results before it in the sink.

**Fix.** Such a stream leaves a draining node at once, and replays from its latest checkpoint on another.

**Not changed.** A waiting stream keeps its stage state, as an idle one does, and counts against `worker.state_limit_bytes`. Shedding it
would only move that state, because the stream needs a route to learn that the sink has space.

**Test.** `FullSinkMoveTest.DrainEnds`.
