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
| Equal bytes | 13.6 s | 21.5 s | 24.9 s | 815 |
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
there are under 5 moves per second from 20 s on. The first version missed three bounds of the two old balancers, and six settings of its
tuning values changed nothing, because the causes were structural:

| Miss | Cause | Change |
| --- | --- | --- |
| 1.11 times the mean 2 s after a new elephant, and 1.07 after a join (bounds: 1.10, 1.06) | The shard had only elephants, and partitions too light to move | The light ones count toward the load for which a heavy one moves. Both bounds hold on the test's 20 seeds and on 60 others. |
| 6 changes in 40 s among 60 nodes (bound: 0) | A shard that had settled near its tolerance crossed it by noise | The tolerance is half as large again after 8 s without a move. Late changes occur in 12 of 80 seeds; three of those make 150 to 370. |

Accepting any deviation that no move had reduced left late changes in 54 of 80 seeds. A margin before a heavy partition moves left them in
20, and an imbalance of up to 1.14. Moving the heavy partition only after the light ones passed its excess on too late (1.34 at 2 s).
A small role with few
streams still moves about 30 partitions per second in the 10 s after it has lost a node (`faults/slow_holder_ports`).

## Generated scenarios

The scenarios of seeds 1000 to 1050 were reduced to their ingress and sink faults, with cheap stages and no admission; 30 of 42
passed. The figures are single simulated runs of the failing seeds, so they show causes and not a pass rate.

| Cause | Evidence | Change and effect |
| --- | --- | --- |
| The simulator let a slow process reserve its peers' ports half a second ahead | With one slow CPU among five nodes, all streams fell to a fifth | Fixed in the simulator: the p99 of seed 1004 fell from 88 s to 0.2 s |
| A role above 20 ms of delay counted as overloaded, and tolerated 30% of imbalance | At 74% load, one port was at 100% | The more delayed half sheds. **Alone this gained nothing** (2 of 14 passed), because the next cause hid it |
| Link examinations were 15 to 70% of the payload, and prolonged the delay that started them | Byte counters by purpose: backfills and resends were far smaller | None in a delayed role, a pause after a futile one, and shorter probes. Together with an earlier probe of an excluded node: seed 1041 fell from 9.3 s to under 0.5 s, 1005 from 15 s to 1.6 s, 1035 from 40 s to 5.5 s |
| Two slow nodes of four raised every node's median link delay, and only one could be impaired | Seed 1010 stalled for 16 s | The lower quartile, and up to half of the nodes: 3.6 s |

Smaller simulated TCP segments were a wrong guess: they changed nothing. Still open: the ports belong to a node, but the other shards of a
node with an elephant keep their full share (1035); a node at a third of its port rate is impaired although its role needs it (1044);
and every swap replays up to 3 s of its streams through the stages, which the move cost of 40 ms ignores.

## Pairs that cannot carry an elephant

In `simulated/rated_20_machines`, three of four elephants fell behind, by up to 36 s, and nothing moved. An elephant needs three fast pairs:
from its tap, to its backup and to its first stage. None shows a standing delay, because flow control keeps about 6 ms in a saturated
link, and the backlog is at the tap or in the log. So the signals are chunks without a pause between them, and a log backlog that does
not shrink. The rate of a tap's path cannot be probed, so the controller tries holders in turn.

| Version; seeds 21 to 24 | Elephant p99 from 25 to 40 s |
| --- | --- |
| No signal (seed 21 only) | 36 s |
| Other holders, with a delay that doubles at each attempt | 0.07, 10, 38 and 19 s |
| Waiting only while the mean rate since the lag began is below 80% of the present one | 4.5, 9.2, 23 and 32 s |
| Also another first stage | 5.9, 8.3, 0.9 and 4.0 s |
| **Chosen:** 90%, and no attempt for 8 s above the stream's usual rate | 4.2, 0.07, 2.8 and 1.2 s |

With 80%, a stream left pairs of 500 to 580 Mb/s on which it was catching up. In the last row, one elephant had found every first stage too
slow while it caught up, and stayed on one for 30 s; the faster links now get another trial. Four unused seeds (31 to 34) then had 72, 78,
66 and 4,022 ms; the last was catching up by 0.16 s per second. Small streams had 79 to 93 ms, and the last 10 s had 59, 2, 3 and 1 moves.

## Mistakes

- The level at which shards can meet first counted all heavy partitions as fixed. With 12 partitions, a returned node then got none.
- An idle role's probe wrote less than one fragment, which never reached the disk, so no node returned.
- A node at 5% of its port rate returned with weight 0.27 and was impaired again 2 s later. A return now needs twice the minimum weight.
- A slow node passed its probe when the load paused. A probe now uses the highest share since the fault, for a while.
- A slow link lowered the rate that the probes of its ends required, so both passed and the path was blamed.
- Three survivors near their limit each lost weight in turn. Weights are now normalized.
- Moving a new elephant before the light partitions passed the excess on: 4 of 20 seeds missed 1.10 after 2 s, against 1.
