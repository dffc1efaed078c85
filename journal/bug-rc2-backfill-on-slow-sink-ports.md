# RC2: on slow sink ports, a backfill holds streams at a third of their rate (open)

**Found by** a model tester, as a regression of the [fix for slow sink ports](bug-fs6-port-overload-without-busy-reply.md#sink-ports).

**Symptom.** With two ports of 2 Mb/s, streams lagged by 17 s after a sink's restart, and replication took over twice as long.

**Cause.** Probably the backfill keeps the replication queue above 100 ms, so `SinkRoute::must_yield` passes one result of a recovering
stream per 2 s.

**Fix.** None yet. The fix that causes it stays, because the stalls of 50 to 100 s that it removed were worse.

**Test.** `KnownIssue.BackfillOnSlowSinkPortsLetsStreamsCatchUp`, expected to fail.
