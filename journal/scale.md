# Scale

Problem: nothing had run on separate machines. [the earlier figures](scale-before-0.2.0.md) describes the virtual machines and the scenarios. Each row
is one run, and sets of machines differ widely, so small differences mean nothing. No run that drained lost, duplicated,
misordered or changed a result.

## First round

"Trial" is the change of 49e8c4b merged with an unpublished draft of e2a6a2b to 6cca2a6: batched wake-ups, 5 followers per
shard instead of 16, and fewer stream moves. Logs were never preallocated.

### 20 machines

| Code | Cores, ports | Mb/s | Outcome |
| --- | --- | --- | --- |
| 70ee00d | 1, 4 | 300 | p99 120 ms. The tunnel took 22 to 30% of a core, and the shard 14 to 30%. |
| bc93af2 | 2, 4 | Search | Passed 600, 1,200, 1,309 and 1,367; failed 1,396, 1,427, 1,697 and 2,400. The last probes shared the consumer's machine with the power-loss test. |
| a3693d4 | 2, 1 | 600; 1,200; 1,500 | Of four sets of machines, 4, 3 and 0 passed. |
| Trial | 2, 4 | 660; 1,200; 1,500; 1,800 | 1 of 1, 2 of 3, 1 of 3 and 0 of 1 passed. |
| a3693d4 | 2, 1 | `growth_20` | First set: passed with and without new nodes. Second set: p99 1,041 ms with them, and 5 busy replies without. |
| 3afb2f1 | 1, 1 | 150; 150; 45 | Elephant p99 155, 110 and 83 ms. |

The power-loss and partition test first ran on bc93af2. Its first comparison reported 0 of 32 equal because the script
filtered on a wrong field name. The same saved output, filtered on `stream_name`, was 32 of 32. A second run, of 2822a88 on 18
machines with TLS, was 32 of 32 too, and showed [a defect of probes](slow-holders.md#defects-of-these-changes).
A third, with the source of 8646083, was 32 of 32 after two power losses and the first partition, with 70 MB per stream.

### 200 two-core machines

| Code | Sinks, ports | Gb/s | p50 ms | Small, elephant p99 ms | Longest stall s |
| --- | --- | --- | --- | --- | --- |
| bc93af2 | 12, 4 | 6 | 48 | 109, 121 | 1.2 |
| Draft of a3693d4 | 12, 4 | 6 | 52 | 118, 131 | 0.6 |
| Draft of a3693d4 | 20, 4 | 6 | 35 | 89, 99 | 0.5 |
| Draft of a3693d4 | 20, 4 | 9.6 | 42 | 131, 189 | 0.7 |
| a3693d4 | 20, 1 | 6 | 24 | 68, 101 | 1.1 |
| a3693d4 | 20, 1 | 6.9 | 26 | 159, 4,054 | 5.0 |
| a3693d4 | 20, 1 | 8.4 | 27 | 1,704, 1,341 | **14.1** |
| With 49e8c4b's change alone | 20, 1 | 8.4 | 26 | 368, 374 | 1.6 |
| Trial | 20, 1 | 8.4 | 26 | 711, 627 | 4.2 |
| Trial | 20, 4 | 8.4 | 25 | 83, 113 | 0.5 |
| Trial | 20, 4 | 6.6 | 24 | 58, 76 | 0.3 |
| a3693d4, storm | 20, 1 | 5.4 | 27 | Failed: 0.15% of unaffected streams degraded | 3.0 |
| Trial, storm | 20, 4 | 6 | 25 | Passed | 3.4 |

- **Fewer links (a3693d4).** With 8 candidates per stage instead of 32, and neighboring partitions on neighboring shards, a
  stage's connections fell by a third to a half, and CPU per GB by 4%. Latency did not improve. Halving the followers failed the
  placement tests, and was not run by itself.
- **Sinks are limited by packets.** For 1,500 chunks per second, one sent 7,400 packets and received 9,000, more than half
  of them for replication. So the scenario has 20 sinks, which is also the 20-node scenario's proportion.
- **A hot ingress node stayed hot (49e8c4b).** In both bad runs one node's buffers were 20 to 50 MB for about 15 s. A move
  for bytes waited until no heavy partition of the whole role was swapping or moving, and the storm run had 68 map
  versions in 18 s. Waiting per shard removed that. Why one stream then stalled for 14 s was not examined.
- **Wrong guess: one port suits one interface.** It lowered p50, but elephants fell behind. The suspect is one
  connection's minimum window of 96 kB when round trips grow; this is not confirmed.

### 1,000 machines

Two runs on 3afb2f1, at 7.5 and 2.25 Gb/s, were ready after 41.8 and 4.4 s and stalled for 6.4 and 5.1 s. Both are invalid,
because the load generator was late (16.5 and 11.8 ms), and both miss `degraded_unaffected_fraction` (1.7% and 1.0%). In the first, one controller's tunnels did not answer for 35 s, and the first map waited
for it. `capacity_200`'s load per node is too much for one core, hence the lower load. On 200 of these machines the same
load per node had a p99 of 241 ms.

The second run had 30% of the bytes but used 91% of the CPU, so the cost is per chunk and per link. p99 was 0.3 to 0.7 s
before any fault, and the criterion counts a result as missing 0.5 s after its window. That probably explains the miss,
but it is not shown.

Open after that round:

- A sink had up to 209 connections, where the initial placement should give about 60. The map reached version 90 in 40 s.
  With 14 partitions per shard nearly all count as heavy, and moves ignore which shards are neighbors. That is the suspect.
- Each tap site has a link to every ingress node, so it batches less as the cluster grows.
- The report's mean traffic leaves out the bytes of a node that has failed, so the controllers' traffic is a lower bound.

## Second round

| Change | Reason | Effect |
| --- | --- | --- |
| Eight followers, all neighbors on a ring; a shard that lacks copies takes its neighbors' first | Backups were on any 16 shards, so each swap gave a partition new peers in every role | After three restarts among 60 shards: at most 9 followers and 3 distant partitions; 43 and 92 with the ring alone |
| Five candidates per stage instead of eight | A route drifts by a window per hop, and a sink has a link to the whole drift | Not measured alone |
| Links without channels expire | `LinkCache` never closed one | Not measured alone |
| A sink collects results for 0.2 ms per sink shard | The consumer got a packet for every second result | Not measured alone |
| A tolerance of 20% below 5 MB/s per ingress shard | Single chunks move the measured rate by more than 3% | Simulated, 60 ingress nodes: 130 moves per second before, and 9 with a draft of 16% |

Together, at 1,000 nodes: a sink's connections fell from 209 to 102, and p99 before the fault from 0.3-0.7 s to
0.12-0.27 s. But the roles' sizes changed too, from 300, 4 x 150 and 97 to 400, 4 x 100 and 197, because an ingress or sink
machine was more than twice as busy as a stage's. The load generators got a third core and a higher priority.

**Rejected: batch when other processes take the CPU** (`experiments/contention_batching`). A shard batches by its own
utilization, which stays near 0.3 while the tunnel fills its machine. The patch adds the thread's run queue time.

| Without, and with the patch | Busy cores of a sink machine | p50 ms | Elephant p99 ms |
| --- | --- | --- | --- |
| 20 two-core machines, 1.5 Gb/s, alternating | 1.20, 1.14; 1.04, 0.94 | 27, 34; 38, 43 | 86, 102; 113, 115 |
| The same machines, ebe5711, before any per-link batching | 1.22 | 28 | 65 |
| 20 one-core machines | 0.66; 0.61 | 30; 34 | 96; 128 |

It saves CPU, but latency limits these machines. On 200 local processes it saved 1%. Two more ideas there saved little and
did not lower p99: `SCHED_BATCH` (35.2 to 34.5 core-s/GB) and timers that wait for the next poll (33.4; both, 33.0).

**Wrong guess: idle wake-ups matter.** An idle node wakes 67 to 90 times per second and uses under 1% of a core, so nothing
was changed.

**Wrong guess: links explain the capacity gap.** At equal load per node, 200 machines use about 4% more CPU per GB than 20.
Two of seven sets of 20 miss the limit at 42 Mb/s per node, so a cluster that contains all of them does too.

| Runs | Code | Outcome |
| --- | --- | --- |
| `failover_storm_200`, one machine | e3de6b8 | Invalid: 30 cores busy, 2.9 of 6 Gb/s delivered, never drained; 12,651 chunks had no result yet, and 627 results no acknowledgment yet |
| Its load without faults, 9 to 14 s | Draft of 6326b38 | All 6 Gb/s; p99 128 ms, and 176 ms without per-link batching |
| `failover_storm_200` | 57260d0 | Only the elephants' final p99 failed: 114 ms. Stall 3.3 s; 5,322 partition and 13,220 stream moves |
| `capacity_20`, 1.2 Gb/s | ebe5711 | Elephant p99 100.2 ms |
| `growth_20`, one machine | ebe5711 | The scenario was wrong: it removed two ingress nodes with their disks at once, which loses partitions |
| `growth_20`, 20 machines | ebe5711 | In [the earlier figures](scale-before-0.2.0.md). 540 Mb/s ran first and failed, so the file has 486 |
| One machine per role destroyed among 21 | ebe5711 | Passed at 720 Mb/s; stall 4.1 s |
| `capacity_20`, `capacity_200`, `storm_200` | f1f9cd2 with the 20% tolerance | In [the earlier figures](scale-before-0.2.0.md). The warm-up grew from 10 to 17 s before these runs, because simulated moves ended at 15 s |
| `small_machines_20`, `small_machines_1000` | 57260d0 | In [the earlier figures](scale-before-0.2.0.md). The second 1,000-node run followed the first without any change |

Open:

- The first 1,000-node run's stall of 52 s and its 803 missing results are not explained. The runner stops the consumer
  before the taps, so a tap that is still catching up has acknowledged chunks without results. That may be all of them.
- In the second run, 61 nodes were declared down during the start, before the load, and three more under load.
- Per-link batching costs these machines latency: at 7.2 Gb/s, p99 was 118 ms with it and 98 ms without. The first round
  passed 6.6 Gb/s on other machines, so with default settings the capacity on 200 machines did not improve.
- Among 60 ingress nodes at 10 to 18 MB/s, partition moves do not end on real machines. The tolerance is 0 while any shard
  is below 85% of the mean, which may be nearly always among so many. A burst of 170 moves among 6 nodes coincided with a
  p99 of 0.5 s.
- The 96 kB window was replaced as a suspect by rate samples that included the receiver's scheduling delay. One port at
  60 Mb/s per node was not run again.

## Third round

[Partition moves](partition-placement.md#moves-that-did-not-end) and [stream moves](node-selection.md#moves-that-did-not-end)
have their own entries.

### The stall of 52 s

The saved reports and machine counters show:

- The backlog grew by about 260 chunks per second, a fifth of one tap site's rate, and stood at 12,000 when the load ended.
- Between 52 and 53 s, all of it began to drain at once. One tap machine's segment rate rose fourfold then.
- That machine resent 50 to 100 segments per second before and after, so the stall did not end because its network recovered.

Streams that stall one partition after another and resume together suggest an old map. `MapClient` left a source after
700 ms without a confirmation, and tried the next nodes in the map's order, once each. The 197 sinks are consecutive, a tap
has no link to them, and this network can delay the first packet to a new peer by seconds. A tap behind a firewall that
admits only ingress nodes has the same problem. A simulated client that reaches none of 30 sinks kept an old map for more than
4 s (`ClientThatReachesNoSinkFindsAnotherSourceSoon`). It now changes the group of sources after each one that does not answer.

The 803 chunks fit that: the tap was draining thousands of chunks per second when the consumer stopped.

Not explained: the tap's map version was not recorded, so none of this is proven. Nor is it known why that machine resent so
much, or why full replication took 22.5 s and ended in the same second. The simulator's 1,000-node scenario was not run with
these conditions.

### Nodes declared down at the start

Only the leader's machine kept resending segments, up to 335 per second; the nodes that were declared down were almost idle,
and many went up and down twice. A simulation of 200 joining nodes and a 4 Mb/s port at the leader reproduces downs.

| Version | Outcome |
| --- | --- |
| Before | A node is declared down |
| At most 32, or 16, first snapshots in flight | Nodes are still declared down. The wrong guess was that pacing suffices |
| A node skips an update that is not newer than its map, alone | The leader's own node is declared down |
| Both | None |

A node that has not heard the leader for 600 ms takes newer maps from its peers. The leader's delayed delta then did not fit,
the node closed that link as corrupt, and its heartbeats stopped. The three downs under load are not explained.

### Fan-out

One run each on one machine, at 17f07ca with the constant changed. Three runs of one older binary gave 7.84 to 7.90
core-seconds per GB, and a fourth 7.50, so differences under 5% mean little.

| Change, alone | `kinsale` at 15 Gb/s, 14/9/4/3/3/4 nodes: core-s/GB; ingress and reassembly cores | 200 nodes at 6 Gb/s: core-s/GB; most sockets of ingress, reassembly and sink |
| --- | --- | --- |
| None | 7.44; 6.62, 2.92 | 32.2; 186, 60, 70 |
| 4 followers instead of 8 | 7.35; 6.30, 2.98 | 31.8; 159, 60, 56 |
| 3 candidates instead of all, or of 5 | 7.42; 6.63, 2.75 | 31.5; 175, 36, 62 |
| One range of partitions per shard instead of 4 | Not run | 32.3; 186, 60, 60 |

**Wrong guess: fan-out between nodes is the cost that grows.** Halving it gains 2% at most, and none of these was kept. With
4 followers, 12 placement tests fail, and a survivor inherits a quarter of a failed node. Most of an ingress node's sockets
belong to taps. On the machines below, 200 nodes use the same CPU per GB as 20.

### Machines

All at 18b17c8; [the earlier figures](scale-before-0.2.0.md) has the figures. They took 80 core-hours.

| Machines | Runs, in order | Outcome |
| --- | --- | --- |
| Three sets of 20, one core | 300 and 540 Mb/s | All failed the latency limit. At 300 Mb/s, one set's ingress machines were 0.66 cores busy with 0.22 withheld, for 0.15 in the node |
| The same, one port | 180 Mb/s | All failed: p99 107 to 121 ms, and 142 to 196 ms for elephants. So 200 one-core machines were not tried |
| Seven sets of 20, two cores | 840, 1,200 and 1,020 Mb/s | 7, 3 and 4 passed |
| 200, two cores | 8.4 and 7.2 Gb/s | Failed by 1.3 ms; passed. 26 and 29 partition moves in 15 s, against about 900 before |
| The same, storm with the leader | 5.04 Gb/s | Passed |

The gain from 4.8 to 7.2 Gb/s is not attributed: moves, the batching threshold and the data path all changed, and so did the
machines. Only the summaries of the 200-node runs were kept.

## Notes on the figures in the manual

The capacity table and the loss of machines among 200: the build is `18b17c8`, whose links batch their writes only from 45% utilization of a shard. With the threshold of 30%,
older code passed 4.8 Gb/s on 200 such machines, and 7.2 Gb/s with `transport.max_batch_interval_ms=0`.

`failover_storm_200` ran at `17f07ca`. The sections on 1,000 machines, adding nodes and idle streams are from the first two
rounds. Of the two runs of `small_machines_1000`:

In the first run, a quarter of one tap site's streams stalled for up to 52 s, and were still catching up at the drain timeout.
The likely cause is an old cluster map at that tap: it tried its map sources in order, and so could wait for each of 197
sinks. That defect is reproduced in a small simulation and fixed. The run's records do not prove that it was the cause, nor
that the 803 results would have arrived, and they do not explain the 22.5 s.

In the second run, 61 nodes were declared down during the start. Two defects that do this when the leader's port is
congested are reproduced in a simulation of 204 nodes, and fixed. No fix was run on 1,000 machines.

## A tenth of the rated layout

`scale/rated_20` offers 6 Gb/s to 30 virtual machines. No run lost or changed a result. The reports put the elephants' tail in the
ingress log, waiting for the route of one stream: its pair of machines carried less than its 450 Mb/s.

Pairs fall into two groups. One TCP connection carries 300 to 560 Mb/s in one, and mostly 1,300 to 1,800 in the other. In 21 pairs, four connections
carried 1.2 to 2.2 times as much, so `experiments/parallel_connections` opens four. The runs alternated on each cluster,
without link-time optimization.

The scenario file gives each node four ports, so heavy links already have four connections and the patch changes nothing there. Whether these
runs used one port was not recorded, so they may not compare anything.

| Connections | Build | p99 of small streams, ms | p99 of elephants, ms | Longest stall, s |
| --- | --- | --- | --- | --- |
| One | `4abf8c1` | 119, 71 | 265, 470 | 2.1, 0.4 |
| Up to four | `4abf8c1` | 62, 54 | 202, 22,674 | 0.6, 0.7 |
| One | `037a71d` | 96, 95, 110 | 1,081, 3,962, 230 | 0.9, 4.1, 4.7 |
| Up to four | `037a71d` | 121, 98, 83 | 2,282, 306, 323 | 1.1, 0.4, 1.0 |

The spread between runs exceeds the difference, and the patch failed `BacklogOfAFailoverYields`, so it was not adopted. In the worst run an
elephant drained at 288 Mb/s in an idle cluster and never moved. Stream windows were suspected, wrongly: with a round trip of 16 ms per hop, one stream carries 1.6 Gb/s.

## The whole rated layout

A day later, the machines were far more contended: under load, the host withheld a median of 0.45 cores from each. On the tenth layout,
`256527d` delivered 5.0 and 5.7 of 6 Gb/s, with an elephant p99 of 25 and 17 s and 8,000 to 14,000 partition moves. `335842a` delivered 5.9, with
9.5 s and 521 moves. That led to [windows that tolerate jitter](multi-port-hashing.md#jitter). The tenth layout never passed. I ran the
whole one once per scenario anyway, because no build with the new load control had run at that size. `docs/scaling.md` has those runs, at `fa1d083`.

`rated_200_half` then ran twice more on the same machines, whose steal time rose from run to run.

| Build | Delivered Gb/s | p50 ms | p99 of small streams; elephants, s | Stall, s | Stream; partition moves |
| --- | --- | --- | --- | --- | --- |
| `fa1d083` | 29.6 | 86 | 0.73; 47 | 19 | 55,567; 14,707 |
| `335842a`, one consumer | 29.3 | 64 | 2.2; 23 | 25 | 2,562; 3,889 |
| `fa1d083` with `static_hash`, one consumer; invalid | 26.7 | 108 | 1.8; 86 | 9.4 | 0; 11,083 |

`335842a` had a small streams' p99 of 70 ms at 30 Gb/s on other machines, so these explain much of the result. They do not explain these defects:

- **Stream moves have no effective budget on noisy machines.** Urgent moves are exempt from it. 800 to 2,800 streams moved per second among 200
  nodes, and 264,000 in the run with 1,000.
- **One elephant stayed on a slow ingress machine for the whole run**, and drained at about 75 Mb/s in an otherwise idle cluster. A stream that
  had a busy reply reports no lag for 30 s, so its partition does not try other holders. That is the suspect; it is not confirmed.
- **Weights fall in a cascade.** At 60 Gb/s, the controller lowered ingress weights 267 times and impaired 11 ingress nodes, five of them for
  delays under 65 ms. Each adds a backfill to machines that are near their limit.
- A `decode` node had 1,612 connections, so most of its links had opened cross pairs, which cannot help on one interface.

## 1,000 nodes with three holders

Question: do 1,000 nodes keep P1 to P5 on real machines, now that holders elect their primary and moves have budgets? The run above stalled for 34 s.

In the simulator, `simulated/storm_1000` with `--byte-scale 0.1` stalled for 1.0 s, and had two copies again after 1.3 s. It took 13 minutes and 24 GB. `small_machines_1000` itself ran there later, with `storm_1000`'s synthetic stages and `--byte-scale 0.1`, in 38 minutes and 30 GB.
It passed: of 2,948,096 chunks none was lost, the longest stall was 1.5 s, no unaffected stream degraded, no stream moved, and all partitions had two copies again after 0.9 s. A second seed on a later build gave the same.

`scale/small_machines_1000` then ran once, without link-time optimization and with logs on disks. Its 140 machines had six cores instead of four, so this is no like-for-like comparison with the 34 s. Twelve more ran the taps, and four the consumer.
The host withheld a median of 0.6 cores per machine, and up to 2.9.

| Criterion | Result |
| --- | --- |
| Lost, repeated, reordered or wrong, of 2,947,905 results | 0 |
| Longest stall; the limit is 10 s | 5.5 s |
| Unaffected streams' throughput; the limit is 80% | 98% |
| Unaffected streams that fell below 80% in some window; the limit is 0.1% | **0.9%** |
| The load generator's p99 delay; the limit is 10 ms | **11.9 ms, so the run is formally invalid** |
| Full replication; ready after the start | 10.3 s; 23 s |
| Moves of streams; of partitions; map versions per second | 54,414; 1,949; 2.1 |

| Where the time went | |
| --- | --- |
| **It took**; the limit is the load's 45 s | **46 s** |
| Tap machines finished: half; 90%; last | 46; 46; 46 s |
| Consumer machines | 47; 48; 48 s |
| Node machines, whose moves and status replies continue | 47; 51; 52 s |
| Node machines in seconds 18 to 29: computing; in the kernel; tunnel and disk threads; withheld; idle | 9; 10; 26; 13; 42% |
| Their disks | Busy for 41% of the time, with 2,900 writes per second |
| Their packets | 33,000 per second, of 1.6 kB on average |
| Their event loops | Runnable without a core for as long as they ran |
| Small chunks: typical; slowest 1% | 97; 474 ms |
| Elephant chunks | 195; 1,811 ms |
| A typical traced small chunk waits, ms | 31 at its tap, 27 for the sink's backup, 24 on the link to reassembly, 15 for the ingress backup, and 6 to 8 on each other hop |
| The slowest 1% of those | 1,160 on the link to reassembly, and 760 for a route |
| Why the last were last | Slower machines: the reassembly node of 39% of them lost 2.5 cores, and the two worst elephants' ingress nodes 2.5 and 2.7 |

The nodes use 160 core-seconds per GB, as a fifth of them did on 41 machines (158), so no cost per byte grows with the cluster. It is 20 times `kinsale`'s, because a link carries too few chunks to batch any.

What limits the next factor of ten, extrapolated:

| Limit | At 1,000 nodes | Remedy |
| --- | --- | --- |
| Every node reports to every controller five times per second, and a controller has one thread | 0.27 cores and 25 Mb/s each, so it saturates near 3,500 nodes | Aggregate the heartbeats in cells |
| Every process copies and compares the whole map for each version | 8,192 partitions, a few milliseconds; ten times the shards need ten times the partitions, and versions | Versions that share unchanged partitions |
| A site has a link to each ingress shard, and a consumer to each sink shard | 2,500 connections per tap machine | Keep a site's streams on few shards |
| Some machine is always starved | It decides the p99 already, and causes 1,900 stream moves per second | |

## Outside interfaces and dense shards before 0.4.0

One run each, with the scripts that had first shown these defects.

| Case | At 0.3.0 | Now |
| --- | --- | --- |
| `export --jobs 16` from 72 sink shards, with a soft limit of 1,024 files | Exits 1 | All 8,600 lines |
| A PostgreSQL commit's two statements, 160 s after another session's snapshot | 533 ms, with 6,000 streams | 18 ms as before it, with 3,000 |
| etcd's memory after 2,000 revocations with a map of 3 MB | 1,300 MB | 70 MB. The script had to issue the credentials first, because an unknown identifier is now refused |
| A map of 5 MB, and the leader is killed | No leader with etcd 3.4.16, which is now refused | A leader after 0.6 s, and the cluster restarts. On two overloaded cores, `pipeline apply` exited 11 |
| An interface drops 1,000 frames; its counter is reset | Reports 0; 4 billion | 1,000; 0 |
| A start reads, with one idle stream and without | 1,150 and 301 MB | 294 and 268 MB |
| `dense_streams_failover` | Stalls for 80 s | 7.6 s |

## What bounds a node's peers

| Links | Bound |
| --- | --- |
| Replication | Eight [neighboring shards](../docs/control-plane.md#placement-and-moves), in each direction; more after moves |
| Between stages | A window of neighboring shards, such as three of 12 decode shards for each of 140 reassembly shards |
| Last stage to sink, and sink to ingress | Neighboring partitions are on neighboring shards in every role. A link without streams closes within 20 s |
| Tap to ingress | One per tap and primary of its streams |
| Consumer to sink | One per sink shard. Each collects results for 0.2 ms per sink shard, at most 20 ms, which bounds the consumer's packet rate |
| Node to controller | Three per node, so a controller has one per node |

## Open

- **A leader whose port is nearly full declares nodes down.** In `SendsFirstMapsThroughASlowPortWithoutLosingANode`, 200 nodes share 4 Mb/s. With 2 of 24 map sizes, a node was silent for 1.2 to 1.6 s on an open link,
  8 to 10 s after the start. Each map version makes every holder send a further heartbeat, which is the suspect. The test sees that only if the map reaches an ingress node in time, so it flips with unrelated changes.
- **`FailoverOfEveryRoleUnderHighLoadKeepsTheStallLimit` has little margin.** Over 56 runs of three builds, its scenario stalled for 6.3 to 10.6 s, and twice for over 10 s. Small chunks then wait for up to 8 s in the stages' run queues. [A lower weight for backlogs](recovery.md#the-weight-of-a-backlog) has since removed those over 10 s.
