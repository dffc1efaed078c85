# The path and the frequency of checkpoints

## Problem

On 200 machines, each hop after reassembly carried 10% of the input, where the stages' output is about 2%. Bytes on that network cost three
times what the code did. The suspect was the checkpoint: each stage appended its snapshot to the barrier, and every later hop relayed it.

`kinsale` at 14 Gb/s on an idle 32-vCPU EPYC VM confirms it. Cells are the Mb/s that a role receives, over three runs that agree within 3%.

| Role | With the relay | Without | Snapshots' share |
| --- | --- | --- | --- |
| `decode` | 1,250 | 455 | 64% |
| `feature_extraction` | 1,200 | 120 | 90% |
| `classification` | 1,330 | 125 | 91% |
| Sink, with its replication | 1,880 | 665 | 65% |

A small stream's checkpoint has 5 to 30 KB, two thirds of it from `reassembly`. Checkpoints were 9% of the input, at one for every third chunk.

## The path

Each hop passes the barrier on, and offers its part to the ingress primary on a channel of its own. The stored format is unchanged, so the parts must be
written in the route's order, although they arrive in any.

| Option | Verdict |
| --- | --- |
| Every hop pushes, and later parts wait in their channels | They can fill the input reserve that the first part needs (I2). |
| Store fragments in their order of arrival, with an index | A new stored format, and a restore that seeks. |
| Send parts upstream along the route | No new links, but the earlier stages relay instead of the later ones. |
| One channel per link for all streams | One partition's slow follower blocks the others (I3). |
| **Push what fits in a message, and the first part; ingress requests each other part when it is next** | Chosen. Ingress also knows each size first, so it declines what it cannot store. |

Every part ends in one of three ways, so no timer is needed. It arrives; or its channel closes, and ingress discards the checkpoint; or its hop loses
the link, and resets the route. Ingress does not reset a route for a closed channel, because the search for a poison chunk needs the report of the lost hop.

The cost is a link from each stage shard to each ingress shard whose streams it carries. A route drifts by a window of five shards per hop, so I count
at most 5 + 9 + 13 + 17 of them per ingress shard, whatever the cluster's size. That was not measured on 200 machines.

## The frequency

A stream of rate r that pays c per checkpoint, every T seconds, costs c / T and has r T / 2 to replay. For a given total replay, the total cost is lowest with T
proportional to sqrt(c / r). `ReplayBudget` scales those intervals so that a shard's streams together have 1.3 s of its input to replay. That is what the spare capacity
at 70% load replays in 1 s, for the third of the streams that one node of three has.

- **Rejected: a budget from the measured spare capacity.** It takes the most checkpoints when the cluster is fullest, which lowers the capacity.
- **Rejected: the barrier before the next chunk.** It saved 8% of the stages' time in `stage_cost`, because the deferred hashing is done by then. But with a chunk
  per second, it adds a whole second to each replay, which is most of the budget. Barriers now leave in batches, up to 100 ms after their chunks.
- A checkpoint of a hundredth of its input does not wait for the budget. `failover_storm` is limited by ports, and its state is a few bytes.
- After a failure, a stream that has all its results now waits for its next chunk. Before, its replay competed with those of the stalled streams.

## Measurements

The same VM and load, for 25 s, without link-time optimization. The busiest of three `decode` nodes is killed after 20 s. The host's noise changed every figure
by up to 40% between runs, so CPU time is relative to the load generator's, which does the same work in all. Each row adds one change, and lists all of its runs.

| Version | Checkpoints; GB | All nodes | Ingress | Reassembly | Later stages and sink | Stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| The relay | | 6.15, 6.06, 5.91 | 3.28, 3.25, 3.18 | 1.66, 1.59, 1.54 | 1.22, 1.22, 1.20 | 0.68, 0.81, 1.71 |
| Straight to ingress | 212,000; 3.4 | 6.47, 6.91 | 3.52, 3.78 | 1.78, 1.85 | 1.17, 1.28 | 0.80, 0.89 |
| Barriers in batches; idle streams replay later | 212,000; 3.4 | 6.18, 6.13 | 3.35, 3.35 | 1.70, 1.69 | 1.13, 1.10 | 0.77, 0.59 |
| **The replay budget** | 165,000; 2.7 | 6.03, 6.12 | 3.31, 3.35 | 1.65, 1.70 | 1.08, 1.08 | 0.39, 0.72 |
| Twice the budget, and input of 20 times the size | 100,000; 1.5 | 5.93, 5.96 | 3.27, 3.30 | 1.64, 1.63 | 1.02, 1.03 | 0.77, 0.68 |

**Wrong guess: the relay costs CPU time on one machine.** Relayed bytes shared frames that were sent anyway. A snapshot on its own link is a TCP message
and a wake-up, and without batches that cost 10% more than the relay. With them, the later hops save 11%, and the total is unchanged. The gain is in bytes.

**Wrong guess: rarer checkpoints save 12%.** That was one run of a prototype. Half as many save 3% here. The doubled budget was not taken for its 2%: where ports are the
limit, a replay of 2.5 s [stalled streams for 10 s](recovery.md#the-real-stages-near-their-capacity).

## Stalls when every role fails

Copies of the two scenarios that keep only the last fault and end 7 to 9 s after it, before and after all of these changes. Cells are the longest stall in seconds, by seed.

| Scenario | Run | Before | After |
| --- | --- | --- | --- |
| `failover_storm` | Simulated | 3.18 | 3.13 |
| `peak_failure` | Simulated | 5.05, 4.35, 3.79, 3.29 | 4.13, 4.26, 3.77, 3.38 |
| `failover_storm` | Simulated with a fifth of the bytes | 6.09, 6.28, 5.85 | 6.44, 6.24, 6.36 |
| `failover_storm` | Real | A timeout; 9.6, invalid | 15.9, invalid; 2.8 |
| `peak_failure` | Real | 8.2, invalid; 3.7 | 8.3, invalid; 5.2 |

In the invalid runs, the host withheld 3 to 7 cores on average. So the real runs decide nothing, and the one valid pair is worse. In each version, one simulated
seed of `peak_failure` just missed its limit on busy replies. With a fifth of the bytes, most checkpoints are no longer a hundredth of their input, and wait for the budget.

**A test found a blind spot.** A sink noticed a path that is very slow towards it only while it had frames in flight, and those had been the relayed checkpoints. A slow handshake now counts too.

## Many streams and readers

| Cause | Change | Result, one run each |
| --- | --- | --- |
| 100,000 routes on one link reached `transport.max_channels_per_link`. Ingress retried every waiting session each 10 ms, which took a core. | The limit is only for clients. A sweep that fails n times is repeated after n / 1,024 intervals. | With the deferred replays, one of three ingress nodes fails silently under 400,000 streams with a stall of 6.4 s and no busy reply. It was 80 s. The changes were not measured apart. |
| Each result, cursor, release and leadership proof visited every reader. 300 readers of idle tenants doubled the sinks' CPU time. | `SubscriptionIndex` | 300 add 14%, and 600 add 17 to 30%, of 0.36 cores on a busy machine. |

The aim of 10% for 3,000 readers is missed. The profile no longer has the sink's own code near its top, but the transport's tick of every link, and the kernel. Pings and
confirmations of the map probably cause the latter.

Not done: ingress still visits every stream 2.5 times per second, and its waiting sessions are swept and not woken per follower. No message per chunk was removed. An earlier profile
gave the role 11% of ingress's user code, and its scans and reports 5%.
