# Streams that suddenly become heavy

This continues [avoided-holders.md](avoided-holders.md#sudden-elephants). All figures are single simulated runs.

## Problem

In `sudden_elephants`, three of 4,000 light streams have 200, 240 and 280 Mb/s, and each passes its rate to another stream every 5 to 8 s. A node has 800 Mb/s of ports, and light streams
use a third of them. The promoted streams' p99 must be 400 ms. It was 1,338 and 2,202 ms on two seeds, and their median chunk took 175 and 216 ms.

An ingress primary sends each byte twice, so the three rates load it to 83, 93 and 103%. Replication comes first, so the route bears the whole deficit: each 28 Mb that the ports lack add 100 ms.

## Where the slowest chunks waited

The guesses were grants, window growth and credit. Those cost little: with no moves at all, a new stream of 200 Mb/s that fits has a p99 of 112 ms, and no run had a busy reply.
**With moves it had 476 ms.** The waits of traced chunks, the ports' bytes per 100 ms and the balancer's levels per round showed that the remedies compete with the stream for the ports that it lacks.

| Cause | Evidence | Change |
| --- | --- | --- |
| The primary's own full ports made the stream's entries late, so it hedged them through those ports | 40 Mb/s of hedges, after a saved 50 to 66 Mb at once | While a partition whose rate has jumped has a queue that drains, the shard has no hedge budget |
| The balancer gave the partition a new backup, to even out what shards receive | Until that is complete, the primary sends each byte three times, and a backfill. Lags grew for seconds. | It keeps its backup, and light copies leave instead. A shard that is congested by what it sends sheds no copies. |
| Every light partition left the primary, and the budget for their return was spent | Former primaries kept 5 to 45% of a share, and the others had up to 160% when the next stream arrived | Half of the light load stays unless the shard is congested or busy. This replaces the tolerance of a handed-over partition, which had not beaten its absence. |
| Full ports of a stage were no urgent excess, because the new stream is excess traffic and causes no standing delay. Earlier streams had spent the budget of planned moves. | Two or three such streams shared a decoder for 6 s without a move, and one stayed 2.3 s behind | Network delay beside a heavy stream is urgent |
| After a handover the controller ignored the new primary's rates until the map showed it | The partition seemed idle, so its former primary counted as slow, and got nothing for 30 s | The estimate follows whichever shard reports the partition |

These runs switch rules off, on six ingress nodes with one stream of 280 Mb/s that changes every 3 s:

| Switched off | p99, ms |
| --- | --- |
| Nothing | 2,303 |
| Hedges | 1,259 |
| The excess class (`recovery.pacing`) | 1,085 |
| Hedges, and moves for what a shard receives | 361 |
| All three | 314 |
| Instead, the first three changes and the last; two seeds | 382, 500 |

On the first 17 s of the whole scenario, the fourth change took two seeds from 2,351 and 919 ms to 1,088 and 513. It doubles the stream moves, to 9,000 to 12,000 in 40 s.

## Results

**The limit of 400 ms is still missed.** Cells are the promoted streams' p50; p90; p99 in ms. No run had a busy reply, and the other streams' p99 stayed below 90 ms.

| Scenario | Before | After |
| --- | --- | --- |
| `sudden_elephants` | 175; 960; 1,338 | 37; 400; **918**. Just before an unrelated change of admission: 41; 642; 1,584 |
| Two further seeds, before that change | Not run | 39; 415; 1,689 and 46; 763; 1,117 |
| Not used for tuning: eight ingress nodes with two ports of 300 Mb/s, and two such streams that change every 2 to 4 s | 115; 566; 898 | 39; 236; 365 |
| Not used for tuning: stage CPUs half busy, and three streams of a fifth to a third of a core that change every 3 to 5 s | 49; 337; 536 | 51; 516; **720** |

The changes do not address a lack of CPU time, and one run each cannot tell whether the last row is noise. Streams that were always that heavy were not run for comparison; a promoted stream
that has caught up has 35 to 60 ms, so twice that is far out of reach.

Three things stand in the way. The p99 allows one stream a second above the limit in the whole run, so the worst of 19 promotions decides it.

- **The reaction takes 0.45 s at ingress and 0.75 to 0.95 s at a stage,** because of the rates' time constant of 0.6 s and the intervals of reports and moves. Meanwhile a stream of 280 Mb/s falls
  200 to 400 ms behind by itself, and 700 to 1,300 ms if two or three start on one stage node.
- **A backup that is another such stream's primary takes only about 215 Mb/s,** although its ports are 80 to 85% busy. That caused the lags of 1.1 to 1.9 s. My guess is that its acknowledgments wait behind
  its own data, which shrinks the [path's window](multi-port-hashing.md#jitter); ports below 320 Mb/s get no allowance for jitter. That was not tested.
- **Nothing knows the ports' capacity before they are full,** so room is made by shares, also for the streams that would have fitted.

## The other scenarios

| Scenario | Result |
| --- | --- |
| `noisy_stage_pauses`, `noisy_stage_episodes`, `backlog_cpu_limited`, `overload_new_streams`, `stragglers` | They pass. The first two have 448; 553 and 266; 759 ms for small streams; elephants. |
| A new draw of pauses, slow CPUs and slow disks together | 646; 946 ms, a stall of 1.6 s, no busy reply, 90 partition moves |
| `noisy_holders` (limits 300; 1,500 ms and 3,000 partition moves) | **It misses the first limit:** 312; 917 ms and 2,435 moves. Before, it had 437; 893 and 4,290. |
| `balancing/new_elephants`, `joining_nodes` | **They fail, as before:** an imbalance of 1.16 to 1.22 (before 1.14 to 1.19; limit 1.1), a joined node's share of 0.82 (0.80; 0.85), and longest latencies of 123 and 111 ms (110 and 127; 100). The cause was not isolated. |

The changes above first gave `noisy_holders` 795; 13,705 ms and 6,051 moves. The backfills off one slow node delayed others, a shortage counted six times as evidence, and within 20 s every ingress node had been found slow.
For 6 s after such a verdict, another node's evidence now grows no faster than time. The run then found six nodes slow in 150 s, at least 6 s apart.

The new timing also failed `StreamsOpenWithoutHeadroomAndYieldAfterAFailure`, which had failed three other seeds of three before. A recovering stream's backlog had a fifth of its rate as its weight, but a new stream
that yields had all of its own, in the same class. Both now have a fifth while a stage is overloaded; without that condition, 1 of 40 surges beyond the sink's ports stalled for 11 s. On four seeds, 0 instead of 0.8 to 3% of the established heavy streams' chunks are refused, and they lag by 8 s instead of 10.5.
The results above precede this change.

## Each rule against its absence

[The earlier table](avoided-holders.md#each-rule-against-its-absence) left three rules undecided. These runs have three seeds, and one stream of 30 Mb/s. Cells are its p99 in ms.

| Without | Cluster | With | Without | Verdict |
| --- | --- | --- | --- | --- |
| Moves off a slow link | An ingress and a reassembly node have 10 Mb/s | 940, 1,158, 1,381 | 1,589, 1,587, 1,618 | Better than its absence |
| | Two stage nodes have | 1,815, 2,236, 1,633 | 1,826, 2,228, 1,863 | Equal |
| A new first stage for a lagging stream | As in the first row | The same runs | The same | **It never acted** |
| A new standby for a lagging stream | Every pair of hosts has 15 to 60 Mb/s | 18,492, 17,016, 8,173 | 14,339, 11,826, 8,173 | **No gain here** |

The last two remain, because they were built for noisy machines in a large cluster, where their absence was not measured. The budget of partition moves was not compared again.

Load control has about 7,300 lines, so **the goal of 3,500 is missed**: 1,100 for links, 2,300 for stages, 1,750 for admission, 1,600 in the controller and 600 for handovers and hedges. Grants and
handovers were added beside the rules that they were meant to replace, and the rules that are in doubt have about 200 lines together.

## Wrong guesses

- **Without balancing, the ports almost suffice.** The p99 was 2,341 and 5,884 ms, because 3% too little add up for the whole promotion, and hedges made it 8%.
- **Skipping the heavy partition's hedges is enough.** Any moment in which the rule did not apply spent all that had been saved, so the budget has to be forfeited.
- **The excess class starves a new stream.** It only looked so while the other causes filled the ports. After the changes, `recovery.pacing = false` gave 551 ms instead of 500.

## Constants that follow from the cost of a move

| Was | Is |
| --- | --- |
| A shard's accumulated excess decayed in 2 s, or 4 s at the sink, so that the sink's could reach its threshold | It decays so that a lasting excess of 2% just reaches the cost of a move: in the cost divided by 2%, which is 2 s and 20 s |
| Urgent moves took 40% of the load at once, and planned ones 20% | A third, which is the part whose replay the [spacing of checkpoints](checkpoints.md) allows for, and half of that |
| Then 4% and 1% per second | A swap replays 1.3 s of its partition. Urgent swaps may add 5% to the stages' load and planned ones half of that, which is 3.9% and 1.9% per second |

The 5% and the halves are choices, not measurements.

Three bounds of `placement_test` are wider than in 0.3.0, because the balancer tolerates 7% instead of 3%: an imbalance of 1.1 instead of 1.06 is that tolerance plus the 3% by which a move must help.
With it, the test's new elephant is only 5% beyond the tolerance, which takes a second longer to add up to a move. A node that joins gets up to an eighth of its share in one round instead of a twentieth, which is the urgent
budget of a shard. Two waits of `MovePlannerTest` are the 80 ms of a planned move divided by the square of their excess, and a test now checks that time from both sides.
