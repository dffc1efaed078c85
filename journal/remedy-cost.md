# Remedies that wait for their cost

## Problem

In 0.3.0, load control often did worse than no control. Figures are single simulated runs unless stated, and "A/B ms" is the p99 of
small streams and of elephants.

| Case | With the rule | Without it |
| --- | --- | --- |
| `kinsale` on one machine, real processes | Fails 14 to 18 Gb/s with a third of the cores idle | Passes 17 Gb/s without admission and moves |
| Holders have 40 ms writes or a quarter of their CPU for 1 to 5 s, 10% of the time | 516/8,183 ms; 13,497 partition moves | 217/659 ms without weights; 1,816 moves |
| Stage nodes pause for 10 to 500 ms, 10% of the time | 791/1,411 ms; 2,554 stream moves; 260 ejections | 444/629 ms without moves and ejection |
| Streams open while the load rises to twice a stage's capacity | A stall of 48 s | 9.9 s without the rule for headroom |

## The warm-up of `kinsale`

**The wrong guess was the partition balancer.** A study on another topology had seen it make hundreds of moves before the busy replies.
So the first candidate restrained only moves. These runs are real, at 18 Gb/s on 32 EPYC vCPUs, and alternated.

| Moves | Share of chunks refused, three runs | Partition moves in the runs with refusals |
| --- | --- | --- |
| 0.3.0 | 16, 6.3, 2.7% | 0 after the warm-up |
| Partitions within 5% of the load per second, after evidence | 2.0, 0, 5.8% | 2% of the load, and none |
| Partitions only off a shard with a queue | 0, 3.6, 2.2% | None |
| The same for streams | 3.3, 0, 0% | None |

The collapse needs no move, and one run with 327 partition moves had no busy reply. The cause is admission. The warm-up overloads a stage
for about two seconds. All streams are new then, so they are refused, and their backlog takes far longer to drain than the overload
had lasted. `balancing/cold_start` simulates that. The table has a larger version of it.

| Admission | p99, ms | Chunks refused |
| --- | --- | --- |
| 0.3.0 | 2,683/209 | 1.9% |
| No refusal for lack of headroom | 367/2,398 | 1.7% |
| **Chosen:** also no limit until a stage's backlog is 1.5 s, or has grown for 4 s | 40/248 | 0 |

A delay of 1 or 4 s before a lack of ingress CPU time starts a limit was tried too. It lengthened a stall in a test from under 5.5 s to 5.7 and 5.9 s,
and had no measured gain, so it was dropped.

The stages serve established streams first, so an earlier limit protected nobody. The queue before the log has no scheduler, so its limit
still starts after 0.6 s. An earlier attempt to refuse nothing in a cold start had [stalled `initial_overload_stage`](admission.md) for 10 to 20 s.
That scenario now stalls for 5.7 s, and the overload of twice the capacity for 10.8 s instead of 48.

## Headroom

A stream that opens while a stage could not lose its largest node counts as new after a failure. At 88% load on four nodes, that
cut the longest stall after a kill from 7.1 to 4.3 s, and the newest streams were refused 3 s before any other. The first version had no effect:
a failed node's demand is missing from the reports for a moment, which looked like headroom.

Counting those streams as new in any overload was rejected on paper. In a cluster that never has headroom, a surge would then rank with
the streams that it harms.

## Pauses of stage nodes

The guess was that ejection needs a longer timeout. But the log showed standing delays of 1.35 s after pauses of 0.3 s. A shard computed
its delay from the time per byte in the interval that contained the pause. That interval also lowered its compute capacity, and the producers'
average network delays gave it a port capacity.

| Each row adds to the previous; 18 s of pauses at 1 Gb/s | Ejections | Stream moves | False port limits | p99, ms | Longest stall |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 102 | 1,090 | Not counted | 630/694 | 1.40 s |
| One slow interval counts at the usual rate; an excess without a queue must add up to 0.5 s of demand | 0 | 146 | 12 | 636/653 | 1.25 s |
| No port estimate for 0.7 s after a late timer | 0 | 180 | 0 | 654/581 | 1.12 s |
| No control at all (`static_hash`) | 0 | 0 | | 594/586 | 1.13 s |

No timeout changed. The rule that an excess must add up was deleted again: it only made small moves late, and without it the case of the first table
has 458/509 ms, 175 moves and no ejection. With slowness of 1 to 5 s, where moves help, the p99 is 25/189 ms against 28/193 in 0.3.0.

## Holder weights

A shard's or link's delay beyond the tolerated one is now integrated, with a decay of 45 s. These runs have 50 s of slow disks and CPUs.

| Cost that lowers a weight, in square seconds | p99, ms | Partition moves | Weight changes |
| --- | --- | --- | --- |
| 0.3.0: any delay for 1 s | 201/303 | 5,564 | 57 |
| The same, with a slower balancer and no change of the weights | 6,986/15,553 | 6,584 | 71 |
| 0.15 | 657/3,710 | 4,300 | 64 |
| 0.5 | 172/231 | 250 | 2 |
| 1.5 | 171/239 | 81 | 0 |
| 0.5, and a shard with any stream that falls behind is charged 1 s of delay | 170/265 | 1,038 | 6 |

With 0.5 alone, bulk transfers behind a primary with 80 ms writes took 14 s instead of under 10: flow control keeps their queue at the tap.
The charge fixed that, but failed on the case of the first table, where slow stages and pairs make some streams late too.

| Version, on that case | p99, ms | Partition moves | Weight changes |
| --- | --- | --- | --- |
| The charge for any late stream | 1,638/15,852 | 9,426 | 72 |
| **Chosen:** only if 90% of the shard's load is late; a remedy halves the evidence | 209/612 | 1,445 | 14 |
| The same, but a remedy clears it | 201/742 | 1,235 | 12 |
| Also a cost of 1 | 212/721 | 398 | 2 |

The last two would take longer to empty a node that stays slow.
A weight now rises by itself, which deleted the probes of serving nodes. The price is that a node which stays slow is overloaded again, at
intervals that double up to 160 s. That was not measured.

## The partition balancer

`sudden_elephants` shows why it must stay fast. Its cause is the ingress ports: a primary sends each byte twice, so one promoted stream takes
70% of them, and the node's other partitions must leave at once. These runs have a reduced version, whose seeds differ by a factor of two.

| Balancer | p99 of the promoted streams, ms |
| --- | --- |
| 0.3.0 | 454; 813 on another seed |
| A trigger on the squared deviation; 10% of the load per second | 1,885 |
| The same; 30% per second if urgent, and otherwise 4% | 930 |
| **Chosen:** the trigger of 0.3.0; 40% per second if urgent, and otherwise 5%; light partitions first | 787, with 1,199 moves instead of 1,762 |
| The same without any budget | 838 |

The squared trigger was shorter, but stopped at an imbalance of 1.08 to 1.10 and then kept moving single partitions.

## Open

These runs have the final rules and three holders. Generated scenarios were compared on only five seeds, with an earlier version. In
three, the spared streams kept less of their throughput: 77, 74 and 56% against 81, 82 and 71%. No stall was over 10 s, against one.

| Scenario | Result |
| --- | --- |
| `stragglers` | **It fails.** Elephants on the ingress node with slow ports fall 9 s behind, and catch up 8 s too late; 0.4% of the chunks are refused. That node's weight fell to 0.55 after 5 s instead of 3.5. The scenario passed with two holders, while any late stream was charged and a remedy kept the evidence. 0.3.0 fails it only for refusals and two late moves. The cause is not isolated. |
| `balancing/joining_nodes` | Its longest latency is 129 ms, against a limit of 100. It was not compared with 0.3.0. |
| `kinsale` | The new admission was not measured alone on real processes. |
