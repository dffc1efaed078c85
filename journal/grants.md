# Admission by grants

## Problem

The [rate limiter](admission.md) made three situations worse than no admission at all.

| Situation | With the limiter | Without it |
| --- | --- | --- |
| `kinsale` at 20 Gb/s, whose warm-up overloads the machine for 2 s | 6 to 30% of the chunks refused to the end of the run | Recovers |
| 30,000 taps return after 20 s | 28,000 chunks/s accepted of 30,000, and 14.5 GB discarded | 53,000, and 0.04 GB |
| The same in the simulator, with ingress short of CPU | 356 Mb/s of 400 offered | 511 |

A rate needs an estimate of the capacity, and the estimate included the cost of refusing: a tap sent up to 256 chunks behind a refused one. A refused tap
also slept for up to a second, so capacity that became free stayed unused, which lowered the next estimate.

## Options

| Option | Verdict |
| --- | --- |
| The transport's credit alone | It discards nothing, but gives no busy reply, and no order among taps. Established elephants had a p99 of 19 s in `ingress_overload`. |
| Appointments: the retry delay reserves a time | It needs no new message, but again a rate, with feedback that is seconds late. Not built. |
| One window per shard for all bytes without a result | A stalled stream takes it from the others, so it needs the limiter's exceptions for failures, bulk transfers and full sinks. Not built. |
| Every stream's window always ends at its results | A stage failure would refuse young streams at once, although the log has space. Not built. |
| **Chosen:** a standing grant, and two self-clocked windows in a shortage | [The manual](../docs/load-balancing.md#admission) has the model. |

After ingress, the window is per stream, because the stages' schedulers already decide who waits. At ingress nothing orders the taps, so there is one
window per shard, and a queue.

## Wrong guesses

| First version | What happened | Now |
| --- | --- | --- |
| A tap asks as soon as its grant ends | The request waited behind its own chunks, and 1% of the busy replies took 2 s | It asks once all are accepted: 95 ms |
| An idle shard lends its streams 64 MiB | Small clusters refused nothing, because a grant is never taken back | 16 KiB, tripled per round trip |
| The grant counts the chunk that renews it | 500 new streams each had two chunks granted, which filled the ports for 3 s. Established elephants: 1,000 to 1,500 ms | One chunk: 136 to 310 ms |
| A round of turns takes as long as the wait after which a stream is overdue | All streams were overdue, so turns went by arrival. On real processes, elephants got 0.3 of 12.7 Gb/s | A round takes half of it, and overdue streams get every other turn |
| A stream's window starts at its own late result | A starved stream has no result, so it sent its whole backlog, and stalled for 12.7 s | It starts at the stream's next chunk: 7.5 s |
| The check of log space is unchanged | A stream's chunks no longer arrive together, so first chunks took the state reserve in turn, and 3 of 200 seeds stalled for good | A first chunk needs a log below its capacity: 0 of 500 |
| New streams yield whenever a result is overdue | If all are new, their routes only starve behind replication: a stall of 12.6 s | Only beside established streams: 0.6 s |

## Each rule against its absence

Simulated, one seed each unless there are several figures. The surges are those of `tests/sim/overload_test.cpp`.

| Rule | Measure | With | Without |
| --- | --- | --- | --- |
| The shard's window | `ingress_overload`: p99 of established elephants, ms | 136, 306 | 19,220 |
| It starts after 0.6 s for established streams | The same | 136, 306 | 3,845, 5,562 |
| It narrows further while they catch up | The same, in an earlier version | 265, 216 | 229, 2,001 |
| A short queue counts after 4 s | Surge beyond ports of 60 Mb/s: busy replies; p99 of the other tenant | 575; 1.0 s | 0; 1.9 s |
| Result windows | Surge beyond the sink's ports: longest stall of the other tenant | 4.9 s, mean of 16 | 11.7 s, and no busy reply |
| | `initial_overload_stage`: elephants, Mb/s | 270 | 140 |
| The log absorbs a burst | `cold_start`: busy replies | 0, 0, 0, 2 | 12, 2, 8, 3 |
| New streams yield | The sink's ports, 16 seeds: the three longest stalls, s | 5.6, 6.3, 8.3 | 7.0, 8.9, 11.3; but the mean falls from 4.9 to 2.5 |
| They yield before a limit, from a backlog of 1 s | The same | 5.6, 6.3, 8.3 | 8.3, 8.8, 9.0; mean 6.2 |
| From 300 ms instead | The same, 40 seeds | 5.1, 5.7, 6.2 | 6.5, 7.3, 12.1 |
| But from 1 s while a node is down, and for 4 s more | Generated scenario 1, six traffic seeds: the two lowest throughput ratios of spared streams | 0.91, 0.99 | 0.70, 0.86. The 300 ms had been measured only without failures, and broke this scenario's test |
| | 64 new generated scenarios: runs that break a promise | 14 | 14, so the gain is not shown beyond that scenario. A surge during an outage loses the shorter limit, and was not measured |
| Streams without headroom count as new after a failure | Longest stall, s; older elephants' refused chunks | 3.2, 3.4; 0.2% | 6.6, 6.4; 0.3 and 1.5% |
| A starved shard keeps the widest window | All ingress CPUs 300 times slower, 12 seeds: longest stall, s | 5.6 to 7.5 | 6.6 to 11.1 |
| The window narrows only at 85% of the peak rate | Five overloads of ingress | The same | The same. It guards against a delay that load does not cause, which none of them has |
| Excess writes wait for a short replication queue | `ingress_overload`, as above | 136, 306 | 138, 153. It was kept for failovers, and not measured there |

The two limits on established traffic that is 8 s behind were not measured apart. They exist for P4's busy reply, not for speed.

## Against the limiter

| Scenario | Limiter | Grants |
| --- | --- | --- |
| Ingress short of CPU, after an outage of 20 s: Mb/s; busy replies | 356; 286,000 | 516; 575 |
| Ingress short of CPU, offered 750 Mb/s: Mb/s; of that elephants | 634; 149 | 697; 209 |
| The same, offered 1,500 | 575; 63 | 764; 136 |
| `ingress_overload`: Mb/s of 2,000; busy replies | 1,665; 38,000 | 1,820; 3,900 |
| `initial_overload_stage`: Mb/s; of that elephants | 931; 216 | 915; 270 |
| `overload`: Mb/s; longest stall | 3,282; 5.9 s | 3,230; 7.5 s |
| Twice a stage's capacity while streams open: longest stall | 11.9 s | 9.7 s |
| Real processes, `kinsale` at 20 Gb/s, three alternating runs: elephant p99, ms | 6,840, 8,395, 2,022 | 637, 684, 80 |
| Its busy replies | 109,000, 86,000, 22,000 | 4, 2, 0 |

## Open

- **Real processes beyond their capacity were measured only with an early version,** which delivered 13 to 15 Gb/s of 24 to 45 offered, against a capacity near 20,
  with stalls of 14 to 26 s. It had the fourth wrong guess above, and 7,000 to 14,000 streams moved. An outage of all taps was not run on them.
- Generated scenarios, as of the first commit with grants: of about 295 from seed 41,000,000 on, 89 fail a criterion, 50 miss the 80% (42 of 212 in 0.3.0), and four stall for 12 to 29 s (one of 212). Their causes were not isolated.

## A distant stream

With a round trip of 40 ms, one stream carried 2 MiB per round trip, which is a link's standing credit. The window doubled only if a request exceeded the limit, but the
receiver had always renewed the limit by the time that the request arrived. A sender that lacks credit now asks for its bytes in flight too.

| Simulated, 6 Gb/s offered, 5.6 delivered without delay | Before, Gb/s | After |
| --- | --- | --- |
| The tap is 40 ms away | 0.43 | 2.35 |
| Ingress ports have 10 ms of delay | 0.66 | 1.4 to 1.9 |
| Stage ports have 5 ms | 1.14 | 1.7 to 2.6 |

Three limits were then within 20% of each other, so raising any one gained nothing. With the tap 40 ms away:

| Socket buffers, MiB | The tap's pool | An ingress shard's pool | Gb/s |
| --- | --- | --- | --- |
| 2 | 512 | 1,024 | 2.6 |
| 4 | 128 | 256 | 2.6 |
| 4 | 256 | 256 | 2.7 |
| 4 | 256 | 384 | 4.2 |
| 4 | 256 | 512 | 5.0 |

A link may hold a ninth of the tap's pool, which is now 256 MiB. Ingress promises one tenant about 5% of its pool, which protects the others and stays. Renewing the credit
before half of it is used gained nothing. Real processes, with an emulated delay (`distant_tap`, single runs), carry 5.36 Gb/s locally, 4.95 with 512 MiB and 2.64 with the default.
Asking for the bytes in flight at any size cost a heavy peer among 400 two thirds of its rate, so it starts at 1 MiB.
