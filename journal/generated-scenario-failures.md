# Why generated scenarios fail

## Problem

Of 163 generated scenarios from seed 1000, 85 passed. Without admission 42 of 80 did, so busy replies caused most long stalls, but few of
the failures. The main tool was a table per second of each class's p99, the moves, and each node's port utilization.

## Steps

The 80 seeds were cheap ones that had failed or were near a limit, without admission. The ratio is the geometric mean of the worst class's
p99 over its limit. Each cell is one run per seed, and runs are chaotic: a difference of 5 seeds or 5% is noise. Rows add up, and the
changes within a row were not measured alone.

| Change | Pass | Broken promise | Ratio |
| --- | --- | --- | --- |
| A pause sets no compute capacity; a holder that was only down returns with weight 1 | 43 | 26 | 1.47 |
| Port limits from the transport's bytes; no filler while streams use slow ports; light streams move first | 50 | 22 | 1.31 |
| Excess traffic tolerates longer queues on slow links and replication; a planned sink swap is no recovery | 48 | 18 | 1.21 |
| Backlog weight 0.5 instead of 0.1; barriers within a backlog; filler pauses; a held role delay | 50 | 13 | 1.05 |
| A falling port limit; empty very slow links; small weight steps in an overload | 48 | 20 | 1.05 |

The last row gains nothing in the mean. It stays for seeds 1076 and 1186, which it fixes, and for the overload below. On another 56 hard
seeds, moving light partitions first, together with the rejected attraction below, lowered the ratio from 1.97 to 1.68.
That change is [not merged](#not-merged).

| Seed | Cause |
| --- | --- |
| 1000 | A pause of 2 s counted as busy time, so a healthy shard had 5 instead of 120 Mb/s for 30 s |
| 1130 | Port limits of equal nodes ranged from 13 to 50 Mb/s, and the one node without a limit got three shares |
| 1094 | Filler saturated a slow node's ports, so its remaining streams could not leave |
| 1040 | An elephant's own chunks exceeded the 20 ms at which excess writes wait; it got a third of its rate at 60% utilization |
| 1133 | Random arrivals exceeded the pacer's 10 ms, which limited replay to 52 Mb/s of a node with no queue |
| 1218 | A regression of the filler pause: the mean rate fell, a coincidence of probes exceeded the limit, and a node at 3% got a full share |

## Rejected

| Option | Ratio, and that without it |
| --- | --- |
| No port limits at all | 1.55, 1.58 (other seeds). `stragglers` was not run without them |
| No moves for a slow link or a lagging stream | 1.54, 1.58 (other seeds). The generator has no pair rates, for which they exist |
| Partitions tolerate 30% of imbalance | 1.66, 1.47 |
| Smaller frames and windows on slow paths | 1.41, 1.47, and three more broken promises |
| At most 1.5 s of a backlog in the route, with barriers | 1.36, 1.31 |
| Stream moves only after an accumulated excess, and a dead band for port limits | 1.42, 1.36, with a third fewer moves |
| Backlog counts as demand | 1.08, 1.05 |
| Backlog weight 1.5 | 1.06, 1.05 |
| A shard with a short delay attracts load in an overloaded role | Not measured alone. It moves partitions in a uniform overload: 4,091 in one real run |

## Uniform overload

With `kinsale` on six cores, ingress delays varied from 20 ms to 2 s between nodes and moments. Four of eight nodes were impaired within
4 s, each by the load of the previous one. Outliers are now judged against a decaying maximum of the role's delay. That alone still
impaired four; small steps, and no stall for a shard that serves load, were needed too. `passthrough_64k` at 10 Gb/s on six shared cores
then logged 3 lowered weights and impairments instead of 30, and at 7 Gb/s none, with 124 partition moves (one run each, on a busy machine).
It still moved 14,000 and 2,700 streams.

## Not merged

Three further changes were built: light partitions move first from any shard with a weight above 0.5; an outlier's time decays at a quarter
of the rate outside an overload; and one producer's probe confirms an unused shard's port limit, which fixes seed 1218. With them,
`BacklogOfAFailoverYieldsWhenIngressPortsAreNearlyFull` failed, because its unpaced control kept 0.90 instead of under 0.85. Changes of
admission and transport arrived at the same time, and the cause was not isolated.

That build had these results, with admission. Of seeds 2,000,001 to 2,000,200, 140 passed and 151 kept the p99. 41 broke a promise: 39 the
throughput of unaffected streams, and 9 the stall limit; two had late results. `stragglers` passed 3 of seeds 21 to 27: three had only too many
busy replies, and seed 21 also a lagging elephant. An earlier build, without those changes and with the earlier admission, passed 8 of seeds 11 to 20.

## Open

- Most remaining failures are a heavy stream that is still catching up, in a role above 80%. A silent failure leaves about 1.9 s of backlog
  and replay, and at the generator's 88% the spare capacity drains 2.0 s in 15 s. That suffices only without any waste, so the generator is unchanged.
- The generator counts a node with 12 to 26% of its capacity, which placement does not use. The others then run at 90 to 94% (1070, 1075, 1105, 1178).
- Checkpoints from 0.35 instead of 1 MiB, backlog weight 1, and ejection only of a link that is 8 times slower together gave 1.43 against 1.64,
  and 27 instead of 20 of 56. The CPU cost of those checkpoints was not measured, so this is not adopted.
- A probe can raise a slow holder's weight too far, which is corrected 7 s later (`stragglers`, seed 13).

## Later changes

The follow-up above was adopted without its slower decrease of a holder's slow time, which lowered a weight after three short pauses.

| Change | Evidence |
| --- | --- |
| A primary is not examined during the backfill of a planned move | `AdmissionStarvesNoStream` stalled on 1 of 60 seeds instead of 4. The slower decrease was removed at the same time |
| Not kept: barriers in every backlog, also without a failure | 1 of 60 too |
| Heavy partitions stay on healthy shards while another is congested | Two examined seeds of the scenario in `BacklogOfAFailoverYields...` had swapped an unaffected elephant just after the fault, and both now pass. But 3 of 136 seeds still miss 0.8, against 2 of 112 others before, so **no gain is shown**, and the test passes partly by chance |

Without pacing that scenario now averages 0.91, against 0.97 with it, so the test's bound between the two rose from 0.85 to 0.93.

Of seeds 4,000,001 to 4,000,270, 183 passed before these changes and 187 after. Of the 83 failures, 70 miss the p99, 55 the throughput of unaffected
streams, and 12 the stall limit; 6 have late results. Just before the changes, ten seeds of `slow_of_three`, `returning_node`, `ingress_overload` and
`heavy_streams` all passed, and five of `stragglers` and of `peak_failure`. Afterwards, `stragglers` passed 6 of 13.

## Misses of the 80%

With grants and three holders, 23 of the 140 seeds from 41,000,000 missed it. These and five more were classified by the traces of the late chunks in their worst window.

| Kind | Seeds of 28 | Action |
| --- | --- | --- |
| The check was wrong. A stream that an earlier fault had hit was still seconds behind, but delivered at its rate. A later fault had spared it, so its lag counted as no throughput. | 10 | Such a stream is now judged by what it delivers. The others keep the old rule, and must also pass alone. |
| An ingress node's ports are full, and a spared elephant waits at its tap behind a backlog or a backfill | 8 | A tap that returns with a backlog yields. Placement and substitutions remain. |
| Several causes at once, mostly a congested stage | 5 | None |
| Fewer than 13 chunks are left in the window, and one to four are late | 5 | None. Leaving such windows out would weaken the check. |

In seed 41000036, one pause leaves all ingress ports full for 30 s while 130 of 205 Mb/s are delivered; substitutions and handovers continue throughout.
The long stalls have two kinds. In 41000203, two of four ingress nodes have 2% of their port rate, and partitions stay on them. In 41000269, new streams are excess traffic at
congested stages, where nothing raises the priority of a chunk that has waited.

Afterwards, 17 of 124 new seeds from 52,000,000 missed the 80%, so **no gain is shown**, and the goal of 1% is far off. The longest stall was 10.29 s. Of the first 17 misses, 16 miss the old check too;
the seeds that pass were not judged by it.

## Who yields after a failure

Traces of single streams, chunk by chunk, showed three defects. The figures are simulated, and add up.

| Defect | Change | Effect |
| --- | --- | --- |
| Ports serve all taps' connections alike. Excess writes waited only for a long replication queue, so a spared elephant fell behind beside one that caught up. | They also wait while a live stream announces a backlog | `BacklogOfAFailoverYields...`, seed 115: 0.74 to 0.81 |
| The first chunk after a stall was sent before the tap had a backlog, which ended the catch-up at once | It ends no sooner than 1 s after the stall | 0.86; alone 0.74 |
| A slow backup stalled an elephant for 1.35 s, but the map showed no failure, so it never yielded | A chunk that waits 1 s for the log marks a stall | 0.997, and at least that on the test's six seeds. Without pacing they average 0.961, so the test's bound between the two rose to 0.97 |

A fourth made `FailoverOfEveryRoleUnderHighLoad` exceed 10 s now and then. `backlog_weight_factor` lowers only heavy streams' weights. A light stream's next result had the weight of one chunk per 2 s, like every later chunk of every backlog, and got 16 kB per 1.5 s at a full port.
The replay and the next new chunk now have four times their weight.

| Weight of the replay; `backlog_weight_factor` | Longest stall of 8 seeds, s: mean; maximum |
| --- | --- |
| 1; 0.2 | 7.4; 10.3 |
| The same, and ingress sends a chunk as live traffic after a stall of 4 s | 7.3; 10.1. The chunk had left ingress long before |
| **4; 0.2** | 6.7; 7.6 |
| 4; 1 | 7.7; 9.4 |
| 12; 1 | 7.4; 8.8 |

So the factor 0.2 still beats its absence here. It was not compared on other scenarios.

## What still breaks P3

The four seeds with long stalls are **not fixed**. Runs are chaotic, so only the causes carry over between builds.

| Seed | Stall, s, before and after | Cause | What a fix needs |
| --- | --- | --- | --- |
| 41000203 | 41, 54 | Two of four ingress nodes have 1 to 2% of their port rate, and their ports stay full. Some partitions have both payload copies there. | A way to continue a stream without first moving its retained input through such a port |
| 41000036 | 11.1, 11.5 | A healthy node of 8 shards fills its ports before any fault, while the others are at 72%, probably because placement balances shards and not their shared ports. It is impaired for its delay, and the pause then leaves three of five nodes. | Placement by node, and no impairment of a node that carries more than its share |
| 41000269 | 15.1, 14.3 | Six faults leave stages overloaded for 20 s. Late chunks wait 5 to 10 s at each of two hops, and a chunk keeps its class however long it waits. | A promotion that reaches every hop |
| 41000145 | 14.9, 17.1 | Two of four ingress nodes fail in turn, beside two slow stage paths. Late chunks wait 8 to 14 s at their taps and for their routes. | Not isolated further |

The 300 seeds from 63,000,000 were run once at `6bcfd0f5`, without their references, so without the latency limits. **41 miss the 80%, which is 14% as before**, for a goal of 1%. The changes above therefore show no gain on this measure.

| The worst window of a miss | Seeds |
| --- | --- |
| Has fewer than 13 spared chunks | 17 |
| Its late bytes mostly waited for their acceptance | 12 |
| They mostly waited after it | 9 |
| Fails only with the streams that an earlier fault had hit | 3 |

In most, one or two streams hold all late chunks. 20 of the 81 scenarios with promotions miss, against 21 of the other 219, often 5 to 26 s after the fault. A stream that suddenly becomes heavy
is excess traffic and [lags](sudden-elephants.md) without any failure, which is the probable cause. That class was not fixed.

Four seeds stall for 19 to 40 s. In 63000107, 63000179 and 63000190 an ingress node has 1 to 2% of its port rate while another fails, as in `CrashBesideAHolderWithVerySlowPorts`. The first two also end with
unanswered chunks, which was not traced. In 63000033, one of three ingress nodes has a slow disk at a load of 78%. No seed lost, repeated or changed a result.
