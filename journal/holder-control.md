# Weights for ingress and sink

This replaces the mechanisms of [slow-holders.md](slow-holders.md) and the balancers of [partition-placement.md](partition-placement.md).

## Problem

A holder was either removed or had a full share, and only one per role could be removed for being slow. `stragglers` has three slow
ingress nodes, and had a p99 of 12 s. On 200 machines, two balancers made 70 moves per second at a steady load.

## Delay against bytes

`stragglers`, simulated with seed 21, one run each. Its stages were made cheap and had no faults, so only the holders count. Both
versions have the same balancer.

| Placement | p99, small streams | p99, elephants | Longest stall | Moves in the last 10 s |
| --- | --- | --- | --- | --- |
| Equal bytes (`experiments/byte_driven_holders`) | 13.6 s | 21.5 s | 24.9 s | 815 |
| **Chosen:** weights from the standing delay | 70 ms | 76 ms | 1.3 s | 0 |

The whole scenario passed on simulated seeds 11 to 13: 58 to 64 ms, 64 to 79 ms for elephants, and 0 to 16 late partition moves. The
one run on real processes failed: 61 ms for small streams, but 7.4 s for elephants and 250 stream moves, with no late partition move.

## Where a capacity comes from

| Option | Assessment (reasoned; only the last was built) |
| --- | --- |
| The fastest frames and writes, as before | On real machines the round trip dominates, and it cannot see a slow CPU. |
| `compute_weights`, as for stages | It needs the capacity of healthy peers too. A port that never has a backlog shows none, and a disk with group commit is always busy. |
| The share that a shard serves under a standing delay, and filler for its spare capacity | It needs no model of the resource. A slow node without a queue keeps its full share. |

`PeerHealth` is not used, because a holder's exclusion must outlast a leader, and its probe gives a rate rather than a verdict.

## The balancer

In the model of the 200 machines (190 shards; an elephant is 1.4 shares), two elephants on one shard are separated within 3 s, and
there are under 5 moves per second from 20 s on. The price is precision in the other models. The worst of 20 seeds is at 1.11 times
the mean 2 s after a new elephant, and at 1.07 after a join; the two old balancers stayed under 1.10 and 1.06. Sixty nodes make
6 changes in 40 s instead of none. Six settings of tolerance, cost and margin gave nearly the same figures. A small role with few
streams still moves about 30 partitions per second in the 10 s after it has lost a node (`faults/slow_holder_ports`).

## Mistakes

- The level at which shards can meet first counted all heavy partitions as fixed. With 12 partitions, a returned node then got none.
- An idle role's probe wrote less than one fragment, which never reached the disk, so no node returned.
- A node at 5% of its port rate returned with weight 0.27 and was impaired again 2 s later. A return now needs twice the minimum weight.
- A slow node passed its probe when the load paused. A probe now uses the highest share since the fault, for a while.
- A slow link lowered the rate that the probes of its ends required, so both passed and the path was blamed.
- Three survivors near their limit each lost weight in turn. Weights are now normalized.
- Moving a new elephant before the light partitions passed the excess on: 4 of 20 seeds missed 1.10 after 2 s, against 1.
