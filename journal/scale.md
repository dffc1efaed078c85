# Scale

Problem: nothing had run on separate machines. `docs/scaling.md` describes the virtual machines and the scenarios. Each row
is one run, and sets of machines differ widely, so small differences mean nothing. No completed run lost, duplicated,
misordered or changed a result.

"Trial" is the change of 49e8c4b merged with an unpublished draft of e2a6a2b to 6cca2a6: batched wake-ups, 5 followers per
shard instead of 16, and fewer stream moves. The two-core figures in `docs/scaling.md` are from it, apart from growth and
idle streams. Logs were never preallocated.

## 20 machines

| Code | Cores, ports | Mb/s | Outcome |
| --- | --- | --- | --- |
| 70ee00d | 1, 4 | 300 | p99 120 ms. The tunnel took 22 to 30% of a core, and the shard 14 to 30%. |
| bc93af2 | 2, 4 | Search | Passed 600, 1,200, 1,309 and 1,367; failed 1,396, 1,427, 1,697 and 2,400. The last probes shared the consumer's machine with the power-loss test. |
| a3693d4 | 2, 1 | 600; 1,200; 1,500 | Of four sets of machines, 4, 3 and 0 passed. |
| Trial | 2, 4 | 660; 1,200; 1,500; 1,800 | 1 of 1, 2 of 3, 1 of 3 and 0 of 1 passed. |
| a3693d4 | 2, 1 | `growth_20` | First set: passed with and without new nodes. Second set: p99 1,041 ms with them, and 5 busy replies without. |
| 3afb2f1 | 1, 1 | 150; 150; 45 | Elephant p99 155, 110 and 83 ms. |

The power-loss and partition test ran once, on bc93af2. Its first comparison reported 0 of 32 equal because the script
filtered on a wrong field name. The same saved output, filtered on `stream_name`, was 32 of 32.

## 200 two-core machines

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

## 1,000 machines

Both runs, on 3afb2f1, are in `docs/scaling.md`. Both are invalid, because the load generator was late, and both miss
`degraded_unaffected_fraction`. In the first, one controller's tunnels did not answer for 35 s, and the first map waited
for it. `capacity_200`'s load per node is too much for one core, hence the lower load. On 200 of these machines the same
load per node had a p99 of 241 ms.

The second run had 30% of the bytes but used 91% of the CPU, so the cost is per chunk and per link. p99 was 0.3 to 0.7 s
before any fault, and the criterion counts a result as missing 0.5 s after its window. That probably explains the miss,
but it is not shown.

Open:

- A sink had up to 209 connections, where the initial placement should give about 60. The map reached version 90 in 40 s.
  With 14 partitions per shard nearly all count as heavy, and moves ignore which shards are neighbors. That is the suspect.
- Each tap site has a link to every ingress node, so it batches less as the cluster grows.
- The report's mean traffic leaves out the bytes of a node that has failed, so the controllers' traffic is a lower bound.
