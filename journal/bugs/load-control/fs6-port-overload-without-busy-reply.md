# FS6: overloaded ports cause no busy reply

**Found by.** A model tester.

**Symptom.** At twice the capacity of the decode ports no tap got a busy reply, and another tenant waited 15 to 21 s.

**Cause.** The backlog counted only while a stage's CPU was saturated or its delay was above the threshold, which flow control
prevents. Sink ports had no signal either. On slow ingress ports, flow control kept the log's delay below its threshold too.

**Fix.** The backlog of paced streams is a shortage whatever its cause, once it has been above its target for 4 s. Bulk transfers,
the largest single backlog, and what arrived after a stream's latest result are left out, because none shows a lack of capacity.
A log delay of 20 ms for 4 s, while chunks also queue at their taps, is a shortage too. The established streams of a tenant
below its share are no longer refused.

**Failed.** Capping each backlog by the established rate: a surge establishes little, so the signal vanished while the backlog grew.

**Cost.** With two ingress nodes of 60 Mb/s, the simulated overload now delivers 25 instead of 39 Mb/s, and the other tenant's p99
is 1.2 instead of 2.1 s. Probably taps send the bytes of refused chunks, because they hold them back for only 80 ms. Changing
the queue's target did not matter.

## Sink ports

With sink ports of 5 Mb/s, the simulated throughput collapsed and the other tenant stalled for 50 to 100 s. No single fix brought that under 20 s.

| Cause | Fix |
| --- | --- |
| Probes of delayed links took 1.9 of the role's 2.5 MB/s. A count of the bytes per service showed it | An overloaded role probes only a link that has stalled |
| The sink wrote excess results into a replication queue of 10 s | They wait while that queue exceeds 100 ms, for up to 2 s each. The follower reports its disk's part of the delay |
| Excess frames kept the ports' queues at 1 to 2 s | A congested link has one in flight |
| One channel could queue 1 MiB | It queues what the link sends in 300 ms |
| Routes that waited for the sink's log timed out and replayed | The sink reports that wait as progress |
| The shard with the most demand lost weight, and partitions moved back and forth | It keeps its weight, and a slow shard attracts nothing in an overload |
| The surge's streams outweighed the other tenant's replays | A new stream of a tenant above its share has the minimum weight |

| Failed | Result |
| --- | --- |
| Pacing the sink by the transport's queue delay | 15 of 16 seeds above 10 s |
| Subtracting a slowly rising minimum instead of the disk's delay | 11 instead of 9 of 24 above 10 s; the minimum rises during an overload |
| The minimum weight for every new stream | Young streams that a failure had spared kept 86% instead of 100% |
| No stream moves | No gain |

After those fixes the other tenant still stalled for over 10 s in 2 of 36 runs, and for 6.6 s on average. A log of each result's arrival and commit, and
of each link's queue, showed two more causes:

| Cause | Fix | Mean stall, cumulative |
| --- | --- | --- |
| The last stage filled the stream windows of results that the sink held back, 2.5 MB per sink. Replication got 32 kB/s of that port | An excess channel to a sink on a congested link uses a quarter of its window | 5.3 s |
| In the 5 s before the first busy reply, 40 to 70 partitions moved. Each cost a backfill, and each of its routes a commit of several seconds | Sink balancing pauses for up to 8 s when all shards get a queue | 4.3 s |

| Failed | Result |
| --- | --- |
| A route that waits for its fence entry reports progress | No gain |
| Excess frames pause by the mean delay alone, without the latest sample | Shorter queues in a unit test. But a paused link has few samples, so its pause outlasted the queue: generated seed 9,400,019 stalled for 9.3 instead of 7.7 s on average, and delivered 4% less |
| The reduced window on every link | A backfill took 30% longer. Between stages with slow ports, generated seed 9,500,025 delivered 5% less |
| A late stream declines planned moves | No gain |
| Surplus results also wait while a consumer's link is congested | 4.4 instead of 4.5 s |
| Windows shrink at 100 instead of 500 ms of queue | 15 instead of 37 s at 3 Mb/s, but 11 instead of 7.6 s at 5 Mb/s. Replication has fewer links than its competitors, so it lost most |

**Open.** Busy replies still start after 5 s. At 5 Mb/s, none of 48 runs exceeds 10 s (mean 4.1 s), but 1 to 3% did in close variants of the code. In the one that was traced, a stream shared its partition with
a surge stream, and a consumer reads a partition in order. With ports of 3 Mb/s, which the other tenant alone fills to over 80%, it stalls for 16 to 44 s
(`OverloadKnownIssue`). None of this was measured on real processes.
A tenant below its share can still get busy replies for its new streams, for up to 4 s.

**Tests.** `OverloadTest.SurgeBeyond*`, `SlowNetworkTest.BlockedExcessChannelTakesLittleOfACongestedPort`, `SinkBalancerTest`. `AdmissionTest.BulkTransfersThatEachFillOneCoreAreNoOverload` is their control.
