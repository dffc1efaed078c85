# Moves that cannot add to a shortage

[avoided-holders.md](avoided-holders.md) has since removed the weights and probes. This replaces the balancer and parts of the diagnosis of [holder-control.md](holder-control.md) and [remedy-cost.md](remedy-cost.md).

## Problem

`kinsale` collapsed at 18 Gb/s with a third of the cores idle, amid 5,000 to 10,000 stream moves and 1,300 to 2,500 partition moves in 12 s. On 200
machines, partitions moved 150 to 400 times a second in 10 to 13 map versions, and twelve equally slow decoders were ejected 1,046 times in one run.

## What triggered the moves

Each kind of move was logged, on 32 EPYC vCPUs, with admission by grants. These are the causes, by number of moves.

| Moves | Cause | Change |
| --- | --- | --- |
| Up to 1,600 streams a second off one reassembly shard, and then back | The shard had a weight of zero. Its input from its own host passes no port, so by reading, two slow links from other hosts were most of its ports' traffic, and gave it a port capacity near zero. | All input counts. A weight of zero empties a shard at once only while it has a queue. |
| 250 to 400 streams a second in the warm-up | Each swapped partition's streams replay on their former host, and then return to the new one. | Fewer swaps |
| 330 to 410 ingress swaps, and 100 to 150 of the sink, in the warm-up | The balancer offset each surplus elephant with about 30 light partitions. Those cost far more CPU time per byte, so that also unbalances CPUs. | Elephants are spread first: about 20 swaps |
| 100 to 200 swaps a second after a collapse | Saturated shards' rates are what they could take. | No target above 85% of a core, nor a busier one |
| Ejections on 200 machines | The logged standing delays were up to 466 s, none of it on a link. They divided the queue by the rate of one interval with a few small chunks. | A delay is at most the queue's age. Delays that ended by themselves extend the timeout. |

Single runs of 12 s. "First version" had the new balancer, but neither the CPU rule nor the first and last changes.

| Gb/s | Rules | p99, ms: small; elephants | Swaps | Stream moves |
| --- | --- | --- | --- | --- |
| 20 | Earlier | 2,078; 3,655, and 78; 328 | 676; 539 | 4,800; 2,500 |
| 20 | First version | 50; 81, and 65; 124 | 62; 43 | 126; 191 |
| 20 | None | 44; 82 | 0 | 0 |
| 22 | Earlier | 3,518; 9,014 | 827 | 17,700 |
| 22 | First version | 5,067; 10,013 | 620 | 7,400 |
| 22 | None | 2,271; 7,814 | 0 | 0 |

So moves cost about a tenth of the capacity, and the collapse at 22 Gb/s needs none: the warm-up saturates the machine. Without moves the busiest ingress shard
was 6 to 9 points above the mean, and with the new balancer 3 to 4.

## What was deleted

| Rule | Why it could go |
| --- | --- |
| The search for other holders of a lagging stream | Its holders [try each other](handovers.md). The controller only replaces the standby. |
| Probes of both ends of a slow link | A pair is separated on the delay alone, and a primary that is slow with each follower is impaired. |
| A weight per shard | Disks and ports belong to the node. |
| The delayed half and the underused shards of an overloaded role; a tolerance that grows with reversals | The budget bounds what they prevented. |
| Ignoring link faults while the whole role is late | It also kept a node that was really cut off. |

## What stayed, and why

- **The probe before a node returns.** A trial with real partitions would be harmless for a failing disk or an unreachable node, whose backfill just fails. But a slow
  path between ingress and sink shows only under streams, which would stall again at each trial.
- **Weights.** Two holders hand nothing over. And a sink primary with 80 ms writes and one bulk partition hands over only after 8 s, and a weight falls after 3 s.

## Results

Single simulated runs, with the p99 of small streams and of elephants in ms. "Before" is the earlier controller and stage rules, without handovers and grants.
The first two clusters were not used for tuning. They, and the fourth row, ran before the last changes. Their comparison is `static_hash`, which keeps the handovers and the weights of holders.

| Scenario | These rules | Comparison |
| --- | --- | --- |
| Slow CPUs (8 times) and disks for 1 to 5 s | 753; 744 | 1,912; 3,032 |
| Pauses, slow CPUs and disks, and limited pairs | 628; 2,315 | 647; 2,614 |
| Stage nodes pause for 10 to 500 ms | 468; 539, with 141 moves | Before: 458; 509, with 175 |
| Slow holders and stage CPUs for 150 s | 202; 749, with 1,379 partition moves | Before: 209; 612, with 1,445 |
| `stragglers` | **It fails.** The last run had 98; 1,839, 0.39% of the chunks refused (limit 0.1), and 171 late stream moves (50). Two slightly earlier versions had 78; 92 and 78; 93, with 0.39 and 0.16% refused | Before: 70; 97, and it passed with 50 late moves |
| A light stream becomes 70% of an ingress node's ports every 2 s | **1,465 for that stream** (limit 400), and 1,098 slightly earlier, with 5,600 stream moves | Before: 590, with 16,800 |
| `balancing/joining_nodes` and `new_elephants` | They balance, but their longest latencies are **183 and 128** (limit 100) | Before: 129 for the first |
| One of three ingress nodes with 8 Mb/s ports pauses; mean share that spared streams keep, 18 seeds | **45%** | With handovers and grants, and the earlier controller: 53% |

On 200 machines at 60 Gb/s, the map had 0.7 to 1.4 versions a second instead of 10 to 13.

The sudden elephant's cause is the ingress ports: a primary sends each byte twice, so the node is at 103 to 130% until its light partitions have left. Those make
the other nodes fuller for the next elephant, and the node that it leaves is refilled too slowly. An unlimited budget was no better. Shedding only what
the ports need was not tried, because nothing measures their capacity before they are full.

## Wrong guesses

- **A slow link may count the late streams of its primary, as a shard does.** An elephant that fills a healthy link has 20 to 100 ms of delay. `sudden_elephants` then had 51 separated pairs.
- **In an overload, a link that waits for seconds is dead.** With sink ports of 5 Mb/s, 5 of 40 seeds then stalled for over 10 s.
- **A move should cost its load.** One elephant then spent the budget that the light partitions beside it needed, and lagged by 9.5 s.
- **A token bucket for map versions.** It left small clusters unbalanced for 20 s after a fault, and did not limit the versions that end a move. Common rounds do both.
- **Handovers make any delay less urgent.** A node with 5% of its port rate was then impaired up to 1.6 s later. Discounting only delays below 200 ms
  left a sink with 80 ms writes in `stragglers` until 34 s instead of 14, because its quiet partitions are not handed over.
- **After that failure, a survivor at 100% should shed to one at 60% at once.** Two such rules left unaffected streams 87 to 90% on average, and 90 to 94% without them.
- **One ingress shard's backlog shows that a stage is overloaded.** A shard with full ports has one too. Balancing then paused for 4 of every 4.5 s, and sudden elephants lagged by 3.7 s instead of 1.7.
- **A delay below 20 ms is no shortage.** Grants keep a saturated shard's queue short. Counting it while the shard limits its input cut the refusals of `stragglers` from 0.39 to 0.16% in one run, but not in the next, so its gain is unproven.
- **The sink may be balanced as promptly as ingress.** Its moves at the start of a surge stalled another tenant for 12 s in 1 of 60 seeds; with ten times the evidence, the longest stall is 6.8 s.
- **No target above 85% of a core, without exception.** A slow disk then kept its partitions in a busy cluster.
