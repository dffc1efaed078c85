# Node selection and stream moves

This design was [replaced](stage-load-control.md).

## Problem

A stream's rate is unknown when it is placed, 40 streams carry 30% of the bytes, and nodes differ in speed. Many producers
choose at once from reports that are up to 100 ms old.

## Choice

Bounded load in rendezvous order, with new streams spread by count. The overloaded shard decides which streams leave,
because it alone knows their rates and can keep many producers from each moving the same excess. `two_choices` and
`static_hash` remain as `routing.node_policy`; [the comparison](#policies-of-that-design) is below.

## When to move

| Version | Result |
| --- | --- |
| Load measured as the wall time of turns; up to 250 moves per decision | On a starved machine, preemption looked like load: 13,827 and 54,825 moves in 30 s of `skew.json`, each with a checkpoint. |
| Turn time scaled by the thread's CPU share; at most 40 moves, none of negligible streams | 145 moves after the warm-up on a quieter machine, and none after 12 s apart from one round of 7. |
| Shedding on any producer's notice | One producer with a slow port made healthy shards shed other producers' streams. This is the suspected cause of one failure of `faults/set_port_rate.json` in 11 runs. Now two fifths of the producers must agree. |
| A threshold of 1.1 times the mean plus 0.01, for half a second | With ports at 85%, the busiest stage nodes stayed at 1.06 to 1.13 times the mean, and their ports were within 0.02 of their node. So the port weights were not the cause. Among 12 nodes, an empty one raises the others to only 1.09, so by this rule it would get nothing. |
| The integral of the excess over 3% (a CUSUM test), less what has just moved; targets within 2% | Stage nodes at 1.01 to 1.04 in the simulator and in a third of the cluster on real processes. A lower plain threshold was not tried: flush timers give the reported load an estimated ripple of 3%. |
| The integral without a leak | A shard just above the tolerance was corrected arbitrarily late: after more than 40 s in 2 of 8 seeds of the partition model. A leak left 1 of 8, at exactly the new boundary. A tolerance that rises by 1.5% over 15 s leaves none. |

## A joining node

In `balancing/joining_nodes.json`, the new stage nodes first overshot to 1.3 to 1.4 times the mean, the busiest stayed at
1.13, and the slowest chunk took 112 ms. The guess was that all shards shed onto the same target. The cause was ingress: a
new primary knew no stream's rate or hops, so each moved partition's streams counted as new and went, by count, to the
empty node. Checkpoints now carry the hops and the rate. With that there is no overshoot, the busiest node is at 1.01 to
1.04, and the slowest chunk took 97 ms.

The same commit stopped a new elephant from being moved on its 2 s average, which understates it: it "fitted" into the
excess and overloaded the next shard. The two changes were not measured apart.

## Slower ports

A shard's report covers compute time, so a node with slow ports looks idle. In `balancing/unequal_nodes.json` one node per
stage has a third of the port rate.

| Version | Result |
| --- | --- |
| Only the penalty for a link's delay above 30 ms | The slow ports stayed at 100%, elephant p99 was 14 s, and there were busy replies (real processes, beside two other runs). The penalty only acts while the port is saturated, so that is its equilibrium. |
| A factor on the shard's load that grows while its link is congested, and decays slowly | Simulated: ports at 77% at most, p99 48 ms, settled after 4 s. The decay probes the port again, which costs about 5 moves per second there, and 55 on real processes. |
| The factor grows only at or below the mean load, and the penalty counts from twice the median delay | For full `skew_85` on a machine short of CPU, where every link is slow: 6,805 moves instead of 12,394, one run each. The simulated result above stays (p99 45 ms). |

A tenth-size copy of that scenario, with 8 Mb/s on the slow ports, is too coarse to judge by: a frame takes 32 ms there,
and the four combinations of the last two rules gave elephant p99s from 0.3 to 8 s in no consistent order.

Rejected on paper: a port capacity that the shard learns from its rate when it first queues. One transient would teach
it a wrong value for long.

## Moves that did not end

A log of the factors in `unequal_nodes` showed the cause: the factor's decay pushed load back onto the slow node until its
link congested again, and that raised p99 too. Real processes, one run each:

| Version | Stream moves per second | p99 per second |
| --- | --- | --- |
| Before, 18 to 28 s | 29 | 49 to 63 ms |
| Repeated moves raise a shard's tolerance, 18 to 28 s | 10 | 45 to 62 ms |
| The same, 35 to 50 s, beside other jobs | 10 | 66 to 89 ms |
| And the factor decays only once the link is no slower than the others, 35 to 50 s | 6 | 39 to 52 ms |

The rest is less than one round per second among 24 stage nodes. Its cause was not examined.

In the simulator, `new_elephants` has a late round of 3 to 10 moves in about one of four seeds, before and after. A
hysteresis that survives dips did not remove it (14 moves at 26 s), and missed the limit for a new elephant in one of
three seeds, so it was dropped.

## Elephants are not noise

`new_elephants` failed with 1.125 in virtual time and 1.119 on real processes. In the simulated run, all three elephants chose one
classifier. Its eight rounds of moves raised its tolerance, and it stayed at 1.11 times the mean.

| Version | Imbalance 2 to 4 s after the third elephant, simulated |
| --- | --- |
| A round that reaches 40 moves continues in the next interval | 1.108; dropped |
| **Chosen:** rounds do not count while the shard has a new heavy stream at four times its announced rate | 1.054, with or without the first |

One run on real processes then had 1.064. It failed the limit of 100 ms with a chunk of 181 ms, while it used 9 of 11 shared cores.
The late round of moves remains, in 2 of 9 simulated seeds. The controller's partition moves have the same backoff and no such exemption.

## Policies of that design

`bench/compare-policies` runs `balancing/skew_third` with one setting changed, here at
`cdeb99e`. A cell is the p99 of small streams in ms / that of elephants / the busiest port over the mean, from 8 to 14 s.
"Unfinished" means that over 1% of the chunks had no result 2 s after the load ended.

| Setting | Ports at 50% | 75% | 90% |
| --- | --- | --- | --- |
| The defaults | 30 / 41 / 1.06 | 55 / 69 / 1.05 | 206 / 4,967 / 1.06 |
| `transport.port_policy=least_queue` | 30 / 41 / 1.15 | 55 / 66 / 1.10 | 237 / 4,664 / 1.07 |
| `transport.port_policy=frame_hash` | 38 / 53 / 1.08 | 114 / 3,461 / 1.08 | 380 / unfinished / 1.06 |
| `transport.port_policy=static_hash` | 99 / 679 / 1.81 | 500 / unfinished / 1.56 | 2,571 / unfinished / 1.38 |
| `routing.node_policy=two_choices` | 30 / 40 / 1.06 | 56 / 71 / 1.05 | 180 / 3,098 / 1.06 |
| `routing.node_policy=static_hash` | 32 / 44 / 1.31 | 79 / 148 / 1.27 | 457 / unfinished / 1.19 |
| `transport.credit_sizing=fixed` | 30 / 39 / 1.08 | 55 / 73 / 1.04 | 212 / 4,066 / 1.05 |

At 90% no policy drains the elephants' backlog within the run, and single runs do not separate the best four. `least_queue`
balances ports less well than the default. `two_choices` equals the default among four nodes per stage, and fixed credit
equals it with 256 MiB of buffers; with 8 MiB it is [slower](credit-flow-control.md#fixed-or-demand-driven).
