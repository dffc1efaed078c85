# Impaired and avoided holders, and each rule that moves load

This replaces the weights, probes, spares and slow pairs of [holder-control.md](holder-control.md) and [restrained-moves.md](restrained-moves.md).
Figures are single simulated runs.

## Problem

Holders elect their primary, hand over and hedge, but the controller still diagnosed slow nodes and pairs as if they could not. It stored that state with
every map, which cost map versions. Its probes passed a node that accepts no connections. `stragglers` and `sudden_elephants` failed.

## Decisions

| Was | Is | Why it suffices |
| --- | --- | --- |
| A probe, which the leader requests, ends an impairment | Nodes retry a failed link or disk, and send filler on a very slow path, so a fault stays in their reports | It tests the direction that failed, and a new leader needs no stored state. |
| A weight that falls and rises | A limit on the load, which ends with an exclusion | Returning load is the test, and it stops at the first congestion. |
| Spares, with four rules for their early return | The node is avoided | Repair still uses it if no other node fits. |
| Slow and stalled pairs, with doubling exclusions | Stalled pairs, for 10 s or while they cannot connect | Holders exchange a slow backup themselves. |
| Separate code to shed, attract and separate heavy partitions | One pass over the partitions, with a range of levels per shard | |

This removed about 480 lines of `src/controller` and 870 of `src`. The goal of 5,315 lines for the controller is missed: it has 7,100, with the code for tenants that
was added meanwhile. Membership, repair, the map's history and requests are two thirds of that, and elections replace none of them.

## Each rule against its absence

Both clusters have about 30 nodes, 3,000 streams and stages that are 40% busy, and ran for 50 s at ec7d5420. No rule was tuned on them. A has pauses of up to 1.2 s, and CPUs or disks that are
slow for 1 to 5 s. B has slow CPUs, disks and ingress ports for 5 to 25 s, and elephants of a whole ingress share. Cells are the p99 in ms; stream moves; partition moves.
[The switches](../experiments/rule_switches/README.md) have the names in parentheses.

| Without | A | B | Verdict |
| --- | --- | --- | --- |
| Nothing | 799; 5,057; 1,420 | 725; 2,105; 397 | |
| Any move of streams or for bytes (`static_hash`) | 2,747; 0; 1,347 | 9,140; 0; 320 | |
| The balance of partitions (`balance`) | 887; 7,387; 722 | 2,495; 4,343; 410 | Better than its absence |
| A slow holder's limit (`slow`) | 811; 5,340; 1,325 | 1,078; 3,458; 211 | Better |
| Avoidance after a handover (`avoid`) | 799; 4,797; 1,434 | 777; 2,849; 401 | Slightly better |
| Tolerance of a handed-over elephant (`oversized`) | Not run | 740; 2,642; 404 | Within the noise; 260 instead of 350 partition moves on the cluster that it was tuned on |
| Ejection (`eject`) | 800; 5,017; 1,422 | 883; 4,071; 368 | Better |
| Urgent stream moves (`urgent`) | 973; 1,493; 1,355 | 700; 976; 379 | Better in A. They are most of the stream moves. |
| Planned stream moves (`planned`) | 758; 3,992; 1,384 | Not run | **No gain under noise.** They stay because they fill a new node and even out the ports. |
| Moves off a slow link (`link`, `lag`) | 830; 4,894; 1,403 | 725; 2,057; 397 | Undecided: neither cluster has a slow pair |
| A new standby for a lagging stream (`candidate`); the budget (`budget`) | Not run | Unchanged | Undecided: neither acted |

So moves do not end while speeds fluctuate, and their absence costs a factor of 3 to 12 in the p99. Most of A's partition moves remain without any balancing, because a pause of over 0.65 s is a failure.

Planned stream moves followed every fluctuation of a capacity. They now need the square of their excess to add up, and a shard with spare capacity keeps an equal share. A version with a
linear wait of five times the length made 1,600 stream moves instead of 2,800 to 3,500, at the same p99, but left streams on very slow ports for too long.

## Sudden elephants

A trace of the balancer showed four causes.

| Cause | Change |
| --- | --- |
| The elephants' own backlogs made over a third of the ingress shards report an overloaded stage, which paused the balancer for most of the run | A congested shard sheds anyway |
| A new elephant is excess traffic, so it causes no queue. It showed only as a lag, after 1.5 s | A shard that is far above its share sheds urgently |
| Refills of vacated nodes spent the budget, so three new elephants at once exhausted it | Urgent moves have their own |
| A growing elephant was swapped for a gain of 3%, and then could not leave another elephant's backup for 8 s | Heavy loads must differ by 1.4 partitions, and nothing freezes it |

**The scenario still fails, and these changes have no proven gain.** The promoted streams' p99 (limit 400 ms) was 1,465 ms before, 3,880 with the deletions alone, and 775 right after these changes.
After further changes to the balancer and to replication it was 2,186, and 3,383 without handovers. One late elephant decides it, and the cause of that relapse is not isolated; the urgent budget had been lowered from 5 to 4% per second.
Without any budget, a reduced version was no better, and its late chunks were spread over the tap, the route and three stages' links: two of three elephants usually share a node in some stage.

## Wrong guesses

- **A heavy partition should move whenever that evens out the heavy load.** It passed the excess on from node to node. Now it must lower the maximum, unless light partitions cannot.
- **A primary's delay is that of most of its links.** With one partition only one link is busy at a time, so a primary with 5% of its port rate was never blamed. Recent peaks count for such a primary.
- **A planned move empties any slow node.** Its backfill passes through that node. Above 300 ms the node is impaired.
- **A failed connection between holders is a fault.** Starved CPUs fail handshakes too, and the impairment lengthened a stall from 6.9 to 11.4 s.
- **A new leader needs no memory of flapping nodes.** It refilled one just before its next outage, and unaffected streams kept 35%.
- **A congested survivor should shed after a failure.** With sink ports of 4 Mb/s, the p99 was 22 s instead of 8.

## Results and open cases

`stragglers` passes, with a p99 of 69 and 66 ms and 0.03% of the chunks refused. It failed in three runs before the holders began to move a lagging stream by measured speed.
`skew` has a port imbalance of 1.12 (limit 1.25).

Generated seed 41000203, with two of four ingress nodes at 1 to 2% of their ports, stalls for 36 s: each trial of such a node stalls streams again.
The changes were not compared with their absence on 200 machines.
