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
| But from 1 s while a node is down ([since replaced](#beyond-the-capacity-on-real-processes)) | Generated scenario 1, six traffic seeds: the two lowest throughput ratios of spared streams | 0.91, 0.99 | 0.70, 0.86. The 300 ms had been measured only without failures, and broke this scenario's test |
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

## Beyond the capacity, on real processes

`kinsale` on 32 cores, one run per cell, with logs on tmpfs. The capacity was 16 Gb/s or more in the first session of measurements, whose host was contended, and about 20 in the second, so
the pairs are not like for like. On 4 cores, with 3 ingress nodes, they are.

| Load | Before: Gb/s; longest stall | After |
| --- | --- | --- |
| 1.5 times the capacity | 12.7; 30 s | 21.1; 5.8 s |
| 3 times | 15.9; 33 s | 16.8 while the warm-up lasts, then 20 to 22; **12.2 s** |
| All taps return after 60 s, at 70% | About 3, and unfinished after 117 s | 18.1 to 19.3; 5.1 s |
| 4 cores, 6 Gb/s offered | 2.7; 16 s | 4.2; 4.7 s |
| 4 cores, all taps return after 20 s | 2.2 at first; 19 s | 2.8; 5.4 s |

The runs on 32 cores precede the rules for the window's size and for returning taps below, and had two rules that were rejected later. On 4 busy cores, the final code gives 4.4 Gb/s
and 3.7 s in the overload. After the outage it gives about 1.8 Gb/s for 8 s and then 3, with a stall of 8.9 s.

The guess was that ingress refused too little for lack of a CPU signal. A trace showed three causes.

| Cause | Change | Gain on 4 cores, cumulative |
| --- | --- | --- |
| Reassembly was 35% busy, yet chunks waited 1.8 s for their route. Result windows left 200 to 400 MB in a shard's log, of which the forward cache holds 30, so the shard read everything back. That kept it behind, and looked like a shortage after ingress. | An overflow of that cache on a busy shard is a shortage of ingress | 3.7 Gb/s; 12 s, together with the next row |
| After an outage no tap asked: each acceptance granted the next chunk, which then looked paced. The queue was in the taps' links, where an elephant got as much as a light stream. | A tap announces its backlog | The outage: a stall of 6.4 s instead of 19 |
| The window released a chunk at its acceptance, so it bounded no later queue. It also fell to 64 KiB while established streams caught up, since the peak rate that bounds that rule decayed with it. | It lasts until the result. A busy shard keeps it at half of the cache, and a catch-up does not lower the peak | 4.2 Gb/s; 4.7 s |

| Rejected | Reason |
| --- | --- |
| Releasing a chunk when its route begins it | The link's queue stayed full, and an elephant's older chunk waited 12 s for room |
| A window of a quarter of the cache, as in the runs on 32 cores | One shard stayed at 7.5 MB beside others at 60, and got a tenth of their rate while a stage was short |
| Deleting the rule for established streams that catch up | `ingress_overload`, 4 seeds: elephants' p99 up to 9.2 s instead of 1.4 |
| Queueing every tap that reconnects with a backlog | Elephants whose partition moved in `ingress_overload` waited 9 to 14 s on 3 of 8 seeds. Limited to failovers, it gained nothing on three generated scenarios |
| Starting a limit when an established stream falls behind | No gain on four generated scenarios |

Such a tap now only yields in the schedulers, if it is over 1 s behind. The map had been the only sign of a failover, and it misses an election. In
`BacklogOfAFailoverYields...`, unaffected streams keep 0.995 on average and at least 0.96 over 12 seeds; without the rule, 0.97 and 0.69.

New streams used to yield from a backlog of 1 s instead of 300 ms while the map showed a node down. Now a backlog is no evidence against them while the shard's own streams replay, which
needs no scan of the map, and ends with the recovery.

## Open

- The stall of 12.2 s at three times the capacity. A stream can wait 6 s for its turn, and then as long for its result.
- `ingress_overload` passes 5 of 8 seeds, against 3 of 4 before. In the two failures that were examined, three elephants shared one node.
- [Generated scenarios](generated-scenario-failures.md#misses-of-the-80) still miss P3's 80%.

## Refusals that outlasted their cause

`kinsale` failed 36 Gb/s on busy replies, and carried 40 without admission. The simulator reproduces that with three ingress nodes at 80% of their CPU time, which lose 60% of it for 1.5 s while the
streams open. Established streams had never been refused for such a loss. But in a cold start every stream is new, late timers started a limit after 0.6 s, and the limit lasted as long as any queue stood, which is the whole drain.

A queue cannot tell a drain from an overload, so a shard now sums its backlog in the log and at the taps. A limit that protects no established stream starts early only beyond 2 s of backlog,
and every limit ends once the backlog is below that and has shrunk by a quarter. Figures are simulated, one seed each.

| Case | Before | After | Without admission |
| --- | --- | --- | --- |
| The loss of ingress CPU: busy replies; rate of the drain, Mb/s; small p99 after the warm-up, ms | 704; 850; 816 | 0; 1,000; 136 | 0; 1,000; 136 |
| The same in `reassembly`: busy replies | 162 | 0 | 0 |
| A surge of 3.5 s beside established streams: their small p99, ms | 342 | 320 | 837 |
| 1.5 times the capacity: Mb/s of about 1,000 | 913 | 886 | Not run |

| Wrong guess | What happened |
| --- | --- |
| A decrease by 100 ms of traffic shows a drain | A waiting tap announces its backlog late, so the sum also falls in an overload, and limits flapped |
| The backlog is measured in the rate of results | A shortage during the ramp never shows the capacity, so 1.3 s of traffic counted as 2 s. It is now the admitted rate |
| Late timers need no early limit | `test_ingress_without_cpu` took 36 s instead of 23 (one run each). Timers that are over 0.6 s late still start one, which a single pause cannot cause |
| The window should not narrow while the cache is empty | 908 against 886 Mb/s at 1.5 times, and 1,016 against 1,041 at 3 times. Not kept |

**The window is not fully work-conserving.** It counts granted bytes that a slow tap has not sent yet. In the overload above, with taps that catch up at six times their rate, two of three shards were 85 to 95% busy while 200 streams waited.

### Real processes

These are single runs of a smaller `kinsale`: 4,000 streams and three ingress nodes, with the load generator on the same 4 cores of a busy machine. At 5.5 Gb/s they refuse nothing, with a p99 of 0.3 s
that comes from the warm-up's last second. The percentages refer to that rate. **The runs on 32 cores were not repeated** after these changes.

| Load | Delivered, Gb/s | Longest stall, s | The drain, Gb/s | Discarded |
| --- | --- | --- | --- | --- |
| 1.5 times, for 12 s | 6.5 | 4.7 | 5.9 to 6.7 | Not counted |
| 3 times, for 10 s | **4.7, or 85%**, for a target of 90% | **9.99** | 2.9 to 7.3, and 5.4 on average | 3.2%; the cause was not traced |
| All taps return after 60 s at 70%; the load ends 4 s later | | 6.2 | About 6.3 | 0 of 34 GB |

In the simulator, `ingress_overload` passes 2 of 4 seeds, against 5 of 8 before. The others have an elephant p99 of 293 and 373 ms, for a limit of 250.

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
