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
[a move before the failure is detected](bug-ec30-ec34-limits-of-failure-detection.md).

## Open

- A holder that crashes while another has 1 or 2% of its ports stalls streams for 10 to 45 s (seed 84, and `CrashBesideAHolderWithVerySlowPorts`). The only
  copy of their shared partitions must cross those ports. No fix was attempted.
- Behind stage ports that are about 85% busy, the replays after one failure can take over 10 s (seed 9,400,031, `FailureBesideNearlyFullStagePorts`).
  Which queue delays them was not traced.
- `KnownIssue.StreamsThatFourFaultsSpareKeepTheirThroughput` repeats seed 2 until a run misses the 80%, because a single one does so by chance.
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

The zero was chance: the code before the later fixes also exceeds 10 s in six of those seven scenarios, four of them with other random seeds.

| Seed | Stall | Cause |
| --- | --- | --- |
| 9600100, 9600154 | 45 and 41 s | An ingress node fails while another has under 2% of its ports |
| 9600186 | 10.2 s | New streams get busy replies for that long, with a slow node in three stages. The rule that refused them was not traced |

The next table has every miss of the last range. The metric counts the bytes that meet a deadline. "Delivered" is the same streams' lowest ratio of delivered to due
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

The elephants' p99 in `ingress_overload` (limit 250 ms) was 157 to 253 ms in five seeds before these fixes, and 164 to 472 ms after. One seed of each
five misses the limit, so no single fix could be blamed. Release 0.2.0 was not run for comparison.
