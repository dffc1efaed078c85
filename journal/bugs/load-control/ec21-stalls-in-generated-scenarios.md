# Generated scenarios stalled streams for over 10 s

**Found by** the simulator. All figures are simulated. The main tools were a table per second of one stream's route state, and a log of
its queue at every hop.

| Cause | How it showed | Fix | Test |
| --- | --- | --- | --- |
| Waiting channels were all woken for the same free memory, so they got equal parts of it whatever their weights | An elephant with a weight of 394 kB/s replayed at 50 kB/s | A woken excess channel holds one round's bytes until its producer has run | `FailoverOfEveryRoleUnderHighLoad` |
| Balancing towards the restarted nodes changed the primaries of streams that were still replaying | Stalls of two or three replays | Ingress reports the partitions with late results, and both roles keep them | The same, and `PartitionBalancerTest` |
| A stage node with 9% of its ports kept a small weight, so it did not count as lost, and admission kept headroom for another | New streams waited 16 s (seed 233), and 18 to 23 s in the reduction | Only a stage without slow nodes refuses a stream for over 4 s | `NewStreamsOpenBesideAStageNodeWithSlowPorts` |
| A replaced sink primary with 1% of its ports took seconds to close its routes | Seed 84 | Ingress reroutes when its map names another primary | `SinkMoveTest` |

In the reduction of seed 99, eight seeds stalled for 10.3 to 12.8 s before. With the first fix alone it was 6.9 to 13.0 s, with the second
alone 7.6 to 11.2 s (three seeds), and with both 6.5 to 8.7 s.

| Tried and dropped | Result |
| --- | --- |
| Keeping only partitions whose stream has had no result for 1 s | Mean 7.7 instead of 7.0 s |
| Moving late partitions whenever some shard has a far shorter delay | Mean 8.3 instead of 6.8 s |
| Declining planned moves of a stalled stream | No gain, and worse in an overload of the sink |
| A route timeout ten times as long | No gain |

**Cost.** A late partition is balanced only after it has caught up. The node protocol has three new fields.

## Later fixes

| Cause | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A CPU that was 2.6 times slower, but still far faster than its ports, got almost no weight. Full ports counted only from 100 ms of queue, which flow control prevents, and only with two producer nodes | Seed 265: one decoder used 17% of its ports and the others 100%. It delivered 390 of 465 Mb/s, with stalls of 8 to 17 s | The effect begins continuously below 10 ms, and a producer also uses its own links' delays. 453 Mb/s and 5.8 s in one run | `SlowCpuWithAmpleCapacityGetsItsShare...` |
| After a holder's failure, taps pushed their backlog into the memory of ingress at port rate. Replication into that node lost its share of the port | `BacklogOfAFailoverYields...` missed the 80% in about one seed of 40 | The tap marks that backlog as excess, which gets a quarter of its window on a congested link. No miss in 48 runs of two close variants, which is too few to prove the gain. The mark alone gained nothing | That test, whose control is again that of 0.2.0; `TapClientTest.BacklogOfAFailoverYields...` |

Why that control had weakened was not traced. Its six unpaced runs had a mean of 0.92 before these fixes and 0.80 to 0.85 in variants of them, against a limit of 0.93.

`NoticesOfAnIdleProducer...` misses its 80% in 2 of 60 seeds. Only two streams avoid all six slow nodes there, so one late stream decides. In one seed, balancing moved it to a
slow stage node 0.4 s after the fault. In the other, its partition began a move, and waited until the slow ingress node was impaired. That is
[a move before the failure is detected](../controller/ec30-ec34-limits-of-failure-detection.md).

## Last fixes

| Cause | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A stream leaves only one slow node per stage without a result, because its own chunk may be the cause. A crashed node is first reported as slow, and used that up. A route that was still opening ignored the report altogether | Seed 9700180: 16 s behind ports with 2% of their rate. Reduced to a crash and then 1% of another node's ports, at 20% load, 5 of 16 seeds stalled for 10 to 15 s | A route that has not attached always leaves, and a node that is down does not count. With the first rule alone 2 of 16 seeds exceeded 10 s; with both, 32 stay under 3 s | `ReroutedStreamsLeaveASlowNodeOfTheSameStage` |
| A producer with a subset of 13 of 20 shards took a node with three of them for 23% of the stage instead of 20% | Seed 9600186: new streams were refused for lack of headroom at 78% load, also before any fault | The estimate counts all shards of each node | `NodeWithMoreShardsInASubsetNeedsNoMoreHeadroom` |

Two running nodes that slow down 0.85 s apart stalled streams for up to 17 s before the first fix, and up to 5.7 s after it (six seeds).

In seed 9,400,031 the stalled streams' replay and next chunk are excess traffic, and wait for seconds at a saturated link and then in a saturated run queue.
Their shares travel with the data, so they are fixed before the stream is late. An attempt sent a message backwards along the route after 4 s without a result, which raised the share at
every hop. It was dropped: no variant keeps the limit, and those that come close take throughput from the unaffected streams. Each row has the same six random seeds.

| The late stream gets | Mean and longest stall | Over 10 s | Lowest "delivered" (see below) | Most busy replies |
| --- | --- | --- | --- | --- |
| Nothing | 11.9 and 18.8 s | 4 | 0.82 | 299 |
| The highest weight among excess traffic | 9.8 and 10.8 s | 3 | 0.77 | 419 |
| The live class | 8.5 and 10.5 s | 1 | 0.71 | 2,557 |
| The first after 4 s, and the second after 6 s | 8.6 and 10.1 s | 1 | 0.75 | 2,879 |

## Open

- A holder that crashes while another has 1 or 2% of its ports stalls streams for 10 to 45 s (seed 84, and `CrashBesideAHolderWithVerySlowPorts`). The only
  copy of their shared partitions must cross those ports. No fix was attempted.
- Behind stage ports that are about 85% busy, the replays after one failure can take over 10 s (seed 9,400,031, `FailureBesideNearlyFullStagePorts`).
- Behind ingress ports that are over 80% busy, refusals and a failover add up to over 10 s (seeds 9,800,040 and 9,800,081, `FailoverOfOverloadedIngressPorts`). No fix was attempted.
- A stage that lacks the headroom for a failure by a few percent refuses new streams for as long as that lasts, which the stall metric counts (15 s in seed 9700180).
  The generator plans for 95%, without the cost of transfers.
- Seed 2 once missed the 80% in one run of three. Eight runs now keep 0.90 to 1.00, so `GeneratedScenarioTest` requires it again.
- With ports of 8 Mb/s, or survivors that lack capacity, the tap's mark changes nothing (`BacklogOfAFailoverOnSlowPorts`, `UnaffectedStreamsKeepTheirThroughput`).
  Each stream's backlog fits even the smaller window. In the second, taps take 99% of the receive ports for a second, while replication sends at 35%.

## Result on fresh scenarios

Each range was run once, without its references, so the p99 was not judged. No run lost, repeated or changed a result.

| Seeds | Code | Stall over 10 s | Miss the 80% |
| --- | --- | --- | --- |
| 1 to 120 | Before the first fixes | 3 | 22 |
| 9,300,001 to 9,300,200 | After them | 0 | 34 |
| 9,500,001 to 9,500,200 | The later fixes, with the smaller window on more links | 4 | 35 |
| 9,600,001 to 9,600,200 | The later fixes | 3 | 28 |
| 9,700,001 to 9,700,200 | The last fixes, without that for a second slow node | 3 | 32 |
| 9,800,001 to 9,800,107 | The last fixes | 3 | 21 |

The zero was chance: the code before the later fixes also exceeds 10 s in six of those seven scenarios, four of them with other random seeds.

| Seed | Stall | Cause |
| --- | --- | --- |
| 9600100, 9600154 | 45 and 41 s | An ingress node fails while another has under 2% of its ports |
| 9600186 | 10.2 s | The overstated headroom |
| 9700180 | 16.2 s | A second slow node in a stage |
| 9700056 | 11.1 s | One node of five roles crashes. An elephant replays 1.9 MB twice, because a hop closes its first new route, and the second replay takes 6 s |
| 9700062 | 10.2 s | Four failures in a row hit one stream: ingress and sink nodes with 2 and 3% of their ports, a slow stage node, and a paused sink |
| 9800040 | 10.6 s | Ingress ports are 82% busy on average, and the shard is overloaded. A new stream's open is refused for 6.4 s, mostly for lack of headroom, and then its first chunk for 3.5 s: each has its own limit. Without the faults, the longest stall is 6.8 s |
| 9800081 | 12.0 s | The same load on ingress. A chunk is refused for 4 s before any fault and waits 0.9 s for the log. Then its primary pauses, and the overloaded successor takes 7 s more. Without the faults, 8.8 s |
| 9800097 | 12.4 s | An ingress primary crashes 0.2 s after its backup has dropped to 5.6% of its ports |

The last three do not come from the fixes for the second slow node and the headroom. Before those, 9800040 and 9800097 give the same log and stall,
and 9800081 stalls for 11.5 s.

The next table has every miss of the ranges from 9,600,001 and 9,700,001. The metric counts the bytes that meet a deadline. "Delivered" is the same streams' lowest ratio of delivered to due
bytes in 3 s around a missed window. The streams, the wait (before or after acceptance) and the fullest port of a healthy node are those of the worst window.
Causes were assigned from these figures alone:

- **Metric:** the streams were late, mostly behind a nearly full port, but kept 80% of their throughput.
- **Full ports:** backlog filled a role's ports, and the streams did lose throughput. Their own rate would have fit, so this is an open bug. No scheduler orders the
  links at a port, and live traffic gets only its links' share of it.
- **One stream:** the sample was a single stream.

| Seed | Metric | Delivered | Streams | Wait | Fullest port | Cause |
| --- | --- | --- | --- | --- | --- | --- |
| 9600001 | 0.58 | 1.01 | 447 | after | feature_extraction 96% | Metric |
| 9600003 | 0.45 | 0.92 | 625 | after | reassembly 100% | Metric |
| 9600006 | 0.79 | 0.92 | 3 | after | classification 57% | Metric |
| 9600015 | 0.80 | 0.97 | 1391 | before | ingress 100% | Metric |
| 9600025 | 0.59 | 0.99 | 228 | after | ingress 60% | Metric |
| 9600033 | 0.35 | 0.59 | 169 | before | ingress 100% | Full ports |
| 9600036 | 0.68 | 0.88 | 43 | before | ingress 100% | Metric |
| 9600046 | 0.65 | 0.85 | 105 | before | ingress 100% | Metric |
| 9600051 | 0.70 | 0.80 | 27 | after | reassembly 100% | Metric |
| 9600056 | 0.50 | 0.67 | 1 | after | feature_extraction 87% | One stream |
| 9600062 | 0.75 | 0.87 | 30 | after | decode 99% | Metric |
| 9600075 | 0.61 | 0.82 | 60 | after | classification 99% | Metric |
| 9600077 | 0.40 | 0.98 | 51 | after | ingress 98% | Metric |
| 9600079 | 0.46 | 0.86 | 65 | after | feature_extraction 94% | Metric |
| 9600101 | 0.65 | 1.08 | 43 | after | reassembly 95% | Metric |
| 9600106 | 0.67 | 0.83 | 90 | after | classification 91% | Metric |
| 9600116 | 0.36 | 0.77 | 65 | after | feature_extraction 99% | Full ports |
| 9600121 | 0.68 | 1.04 | 108 | after | reassembly 79% | Metric |
| 9600130 | 0.51 | 0.70 | 111 | after | classification 95% | Full ports |
| 9600144 | 0.60 | 0.99 | 315 | before | ingress 86% | Metric |
| 9600149 | 0.68 | 0.99 | 853 | before | ingress 84% | Metric |
| 9600158 | 0.61 | 0.77 | 88 | before | ingress 100% | Full ports |
| 9600161 | 0.78 | 0.91 | 36 | after | feature_extraction 91% | Metric |
| 9600166 | 0.21 | 0.39 | 15 | before | ingress 99% | Full ports |
| 9600167 | 0.60 | 0.85 | 189 | after | classification 100% | Metric |
| 9600181 | 0.49 | 0.91 | 536 | after | classification 96% | Metric |
| 9600183 | 0.45 | 0.67 | 126 | after | reassembly 96% | Full ports |
| 9600199 | 0.47 | 0.72 | 122 | after | decode 98% | Full ports |
| 9700006 | 0.71 | 1.000 | 2 | after | reassembly 99% | Metric |
| 9700013 | 0.38 | 0.798 | 435 | after | feature_extraction 100% | Full ports |
| 9700018 | 0.50 | 0.887 | 100 | before | ingress 99% | Metric |
| 9700023 | 0.61 | 0.807 | 20 | after | feature_extraction 100% | Metric |
| 9700028 | 0.79 | 0.990 | 8 | after | decode 96% | Metric |
| 9700031 | 0.59 | 1.001 | 287 | after | ingress 36% | Metric |
| 9700040 | 0.62 | 1.555 | 111 | after | feature_extraction 75% | Metric |
| 9700042 | 0.72 | 1.126 | 219 | before | ingress 100% | Metric |
| 9700048 | 0.37 | 0.900 | 54 | after | reassembly 83% | Metric |
| 9700052 | 0.57 | 1.383 | 196 | after | feature_extraction 94% | Metric |
| 9700053 | 0.63 | 0.899 | 71 | after | feature_extraction 89% | Metric |
| 9700062 | 0.54 | 1.070 | 146 | before | ingress 88% | Metric |
| 9700068 | 0.38 | 0.978 | 144 | after | feature_extraction 100% | Metric |
| 9700069 | 0.77 | 1.018 | 231 | after | decode 100% | Metric |
| 9700081 | 0.56 | 0.803 | 97 | after | feature_extraction 100% | Metric |
| 9700091 | 0.73 | 0.940 | 10 | after | feature_extraction 100% | Metric |
| 9700095 | 0.77 | 1.026 | 132 | after | reassembly 50% | Metric |
| 9700097 | 0.61 | 0.906 | 231 | after | ingress 100% | Metric |
| 9700104 | 0.59 | 0.869 | 87 | after | decode 99% | Metric |
| 9700115 | 0.80 | 0.908 | 183 | before | ingress 79% | Metric |
| 9700122 | 0.36 | 0.725 | 39 | before | classification 100% | Full ports |
| 9700137 | 0.66 | 0.889 | 474 | after | reassembly 100% | Metric |
| 9700139 | 0.75 | 0.994 | 200 | after | ingress 80% | Metric |
| 9700158 | 0.69 | 0.817 | 423 | before | ingress 100% | Metric |
| 9700168 | 0.68 | 0.894 | 54 | before | ingress 93% | Metric |
| 9700170 | 0.76 | 0.940 | 272 | before | ingress 100% | Metric |
| 9700173 | 0.79 | 0.950 | 3 | after | ingress 100% | Metric |
| 9700179 | 0.72 | 0.906 | 7 | after | decode 62% | Metric |
| 9700180 | 0.64 | 0.993 | 736 | before | decode 99% | Metric |
| 9700186 | 0.72 | 1.117 | 303 | after | ingress 96% | Metric |
| 9700195 | 0.65 | 0.911 | 402 | after | reassembly 100% | Metric |
| 9700200 | 0.26 | 0.848 | 32 | after | ingress 100% | Metric |

In the range from 9,800,001, 19 of the 21 misses delivered at least 80%. The others are 9800014, 9800081, which were not traced.

The elephants' p99 in `ingress_overload` (limit 250 ms) was 157 to 253 ms in five seeds before these fixes, and 164 to 472 ms after. One seed of each
five misses the limit, so no single fix could be blamed. Release 0.2.0 was not run for comparison.
