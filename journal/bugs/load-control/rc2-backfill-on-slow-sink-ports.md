# RC2: on slow sink ports, a backfill held streams at a third of their rate

**Found by** a model tester, as a regression of the [fix for slow sink ports](fs6-port-overload-without-busy-reply.md#sink-ports).

**Symptom.** With two ports of 2 Mb/s, streams lagged by 17 s after a sink's restart, and replication took over twice as long.

**Cause.** The backfill kept the replication queue above 100 ms, so `SinkRoute::must_yield` passed one result of a recovering stream per
2 s. That wait shortened no queue, and a stream with more chunks never caught up.

**Fix.** Only surplus results wait: those of new streams in an overload, and backlog above the established rate. `ChunkBegin` has a flag for
them. A failure's backlog passes the sink as in 0.2.0. The simulated p99 fell from 23 to 28 s to a mean of 2.5 s (six seeds). In one run of the
tester's script, the lag after the restart stayed under 4 s.

**Failed.** Pacing every excess result at 2.5 times its weight fixed this bug too. But a surge's minimum weight then passed 2.5 times as
much, and 4 of 12 runs of the surge stalled the other tenant for over 10 s.

**Test.** `StallTest.BackfillOnSlowSinkPortsLetsStreamsCatchUp`.
