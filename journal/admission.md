# Admission and overload

This is the history of the rate limiter, which [grants](grants.md) have replaced.

## Problem

When capacity is short, new streams must get busy replies and established ones must not, while failures and bursts must
be absorbed by the log. Ingress shards decide alone, from the load that the stages report hop by hop.

## Attempts on `overload.json`

| Version | Established small chunks refused | Elephant chunks refused | Elephant p99 after the surge |
| --- | --- | --- | --- |
| Load = compute share + a penalty for the wait for a turn; established streams refused when the log is 75% full | 4.4% | 17% | 2,730 ms |
| A penalty for a run queue that never empties; refused streams' backlog in the recovery class | 0 | 0.5% | under 100 ms |

The first signal never passed 0.9. Turns are fair, so when a few heavy streams hold the backlog, each waits only briefly for
its turn. The overload went unnoticed until the log was full, and then everyone was refused.

The last 0.5% was attributed to a partition move: it restarted a stream's rate meters but not its age, so an old elephant
looked like one far above its established rate.

It returned as 8% when checkpoints began to carry the stream's rate and light partitions began to move: the new primary
started the recent meter at that rate and the established one at zero. Both now start there.

In `tenant_surge.json`, the second tenant at first got half of the capacity on top of the established streams, whose
elephants then waited 8 s and had 0.17% of their chunks refused. Tenants now share only what established streams leave, and
the scenario passes.

## Collapse at ingress

With ingress itself saturated, throughput fell to a third of its peak and stayed there. Waiting chunks filled the input
reserve, so the replication links, which drain them, got only small grants and small stream windows.

| Attempt | Result |
| --- | --- |
| Busy when the log is not writable and the reserve is full | Worse: each refused chunk was sent again, 1.2 GB received for 174 MB accepted. Now only if that partition's backup has stalled. |
| No credit for a tap link with a queue once an eighth of the reserve is used | Windows that were already granted still filled 46 of 72 MB. It also blocked a link's healthy streams behind one stalled stream. |
| Tap links together get a quarter of the reserve, and each keeps a floor | Buffers stayed at 23 MB. Kept. |
| Retrying every waiting session whenever the log became writable | A fifth of ingress time in the profile. A retry now stops after 16 futile sessions. |

The limits on tap links were later replaced by a separate input reserve for replication links; see
[the data path](data-path-cost.md).

## Saturated ingress

When ingress CPU was the bottleneck, taps were slowed by credit and got no busy reply. The backlog is then at the taps, so the
signal is local: the loop is over 90% busy, and frames wait 20 ms in their sockets or fill a quarter of the input reserve.
Utilization alone is no signal, because a loop without idle time can keep up with larger batches. After 1 s the shard refuses
new streams, and after 4 s established ones too. Three ingress nodes that were offered 13 Gb/s delivered 6.4 to 6.8 and refused
34% of the chunks (one run).

## Still open

Service is fair per stream, so in such an overload the admitted elephants get little: 0.3 of 3.9 Gb/s in that run, with a stall
of 10.6 s. A saturated sink causes busy replies only through the backlog in the ingress log.

## One limiter with priorities

A leaky bucket per shard replaced the periodic sort of all streams, and the log's standing delay became a signal, which covers
ingress ports, disks and backups. The sections above describe the earlier design. These figures are simulated, except the last row.

| Version | `ingress_overload`: elephant p99 in the surge (limit 250 ms) |
| --- | --- |
| As first written: a bucket of 300 ms, and 2% of growth per interval | 471 to 580 ms (4 seeds) |
| Only a bucket of 100 ms | 524 and 578 ms |
| Only 0.5% of growth | 472 and 501 ms |
| Only surplus chunks as excess log writes | 355 to 687 ms (4 seeds) |
| All three (**chosen**) | 209 and 240 ms; 198 to 470 ms on 5 new seeds |
| Instead, busy for each surplus chunk that meets a replication queue | 2.9 to 15 s. Probably the refusals hid the shortage, the limiter ended, and the surge became established |
| With the changes below, and other changes to placement | 403 to 2,270 ms on 4 new seeds. This was not bisected. In the worst seed the controller reported lagging elephants 2 s before they fell behind, so their partitions probably moved |

| Observation | Change |
| --- | --- |
| With 500 kB chunks at 20 Mb/s, a bucket of 100 ms wasted the limit, and slow growth kept a stale one | The bucket holds at least 8 chunks, and growth is cubic: the slowest of 10 transfers took 8.8 s instead of 11.2 |
| A refusal of 4 s plus a slow log stalled bulk senders for 4.3 to 7.0 s | The refusal time follows the stream's part of a guaranteed share: 3.5 to 5.1 s |
| A shortage in a stream's first seconds fixed its established rate too low | The rate meter is corrected for the stream's age |
| A real ingress without CPU time sent under 5 busy replies in 60 s: it saw too few chunks to fill the bucket | It refuses new streams after 4 s, and shortages are timed by the clock: 8 of 8 runs pass |

With 1.5 times the capacity from the start (1,000 light streams and 10 elephants, limited by a stage), it delivered 792 Mb/s of a
nominal 1,000. The elephants got 110 Mb/s, under half of their share, because no stream had an established rate and some did not open.
That was one seed, before the last two changes. At `--byte-scale 0.1`, `peak_failure` collapsed before its fault, with busy replies
from the third second on. Probably ports of 25 Mb/s always exceed the target delay.

## False overloads and missed ones

Of 500 unseen generated scenarios, 212 passed. Each reason for a busy reply was then relaxed alone, on 64 other seeds:

| Change | Passed |
| --- | --- |
| None | 30 |
| No headroom rule | 31 |
| A stage is short only if it is saturated, whatever its delay | 34 |
| **Chosen:** the log's queue must stand at 300 ms instead of 20 | 41 |
| The last two, and all three | 42, 42 |

A busy port has a queue of 20 ms without any overload. The price is that a real overload of the ports builds a longer queue first.

A shard at nice 19 beside two busy processes still sent no busy reply in most runs. Its utilization flickered between 0 and 1, because time
in the run queue counts as idle. Its timers were 1 to 5 s late throughout, so a late update now counts as a lack of CPU time.

## A limit that follows the queue

With the threshold of 300 ms, `ingress_overload` got no busy reply at all, and established elephants waited 17 s, all of it at
their taps. Flow control holds the replication delay of saturated ports at 70 ms. Figures are simulated unless they say otherwise.

| Step | Elephant p99 in the surge (limit 250 ms) | Delivered, of 2,000 Mb/s |
| --- | --- | --- |
| Before | 17 s (1 seed) | 1,961 |
| Dropped: the taps' backlog, from their credit requests, as the signal | 17 s. It reached 300 ms only after 4 s, when the surge counted as established | 1,917 |
| A threshold of 1 MB of queue, within 20 to 300 ms; a phase per stream for its guaranteed chunk | 486 and 623 ms | 1,530 to 1,556 |
| The limit follows a target of 20 ms; an overload starts by refusing all surplus; the tap holds the bytes of more than one chunk | 169 to 287 ms (4 seeds) | 1,713 to 1,759 |
| The same, but surplus is not refused again while the queue grows | 222 ms to 8.4 s (4 seeds) | 1,815 to 1,830 |
| A target of 10 ms, and a start after 0.6 s | 10 of 12 seeds pass; the same after 0.3 s, and 8 of 10 after 1 s | 1,725 to 1,780 |
| 7 ms | 11 of 12 | 1,736 to 1,776 |
| **Chosen:** 5 ms | 16 of 16; the final code has 134 to 243 ms on 12 new seeds, and 129 ms in one run on real processes | 1,621 to 1,704 |
| The same, without withholding credit from surplus chunks | 11 of 18 | 1,632 to 1,715 |

The changes within a row were not measured apart. The receive ports were 5 to 10% busier than the transmit ports, which
suggested the bytes of refused chunks: the tap had held back only a retried chunk, and only for 4 ms at first.

| Observation | Change |
| --- | --- |
| `overload` and `tenant_surge` refused established streams on 1 of 3 seeds each. A shard's backlog built over 4 s after the surge, which was then no longer new | The overload's start is when the stage saturates: 12 of 12 pass |
| With the stage's backlog held at its threshold, a few excess streams bore all of it, and stalled for 11 to 14 s on 2 of 6 seeds | The target is a quarter of it: at most 8.0 s on 12 |
| Behind a disk of 80 ms, bulk senders needed up to 60 s instead of 50. Wrong guesses: the limit's floor, the tap's hold, and refused chunks counting as paced | Excess writes waited for a queue under 20 ms, so in an overload they now use the scaled threshold. Using it after a failover too left unaffected streams 71% on one seed |
| Real processes, 3 ingress nodes: the CPU signal flickered, and a refused elephant waited up to 1 s. They delivered 7.6 Gb/s, 1.4 of it for elephants | Late timers are a continuous signal, and heavy streams retry sooner: 9.7 and 2.4 Gb/s, until the next row |
| There, after 10 s one shard's served rate halved, which reset its limiter. The flood stalled the others, and elephants got nothing for 3 s | The reset is deleted, and half of the peak is a floor instead: 8.3 and 2.2 Gb/s over 17 s |

Offered 1.5 times the nominal capacity from the start:

| Scenario | Before, Mb/s | After, Mb/s | Elephants' fraction of their share of that, before and after |
| --- | --- | --- | --- |
| `initial_overload_ingress` (2,000; the p99 reaches 100 ms at 1,600) | 1,955 to 1,962, without a busy reply | 1,607 to 1,703 (6 seeds) | 47 to 52%; 70 to 84% |
| `initial_overload_stage` (1,000) | 864 to 884 (3 seeds) | 897 to 917 (12 seeds) | 77 to 87%; 75 to 93% |

Admission does not decide the generated scenarios. Of seeds 2000 to 2095, 63 passed before, 61 with admission disabled, and 61 now.
The limiter used to start in their first seconds and never end, because 300 ms of backlog is normal at their rates. With the scaled
thresholds, 5 instead of 9 seeds stall for over 10 s.

### Open

- The result on real processes did not repeat. After later changes to placement, and with `recovery_max_percent` at 55, the same 3
  ingress nodes were offered 13.5 Gb/s and delivered 6.5, only 0.4 of it for elephants. About 100 partitions moved per second, against
  almost none before. Offered 9 Gb/s they delivered 7.0, with 1.8 for elephants. Each is one run, and their capacity was not measured.
- `AdmissionStarvesNoStream` stalls on 1 of 24 seeds, against 4 or 5 while refused streams still reported lag. In the examined seeds the
  controller moved the only partition every 2 s, and each move restarted the replay in an overloaded stage. Demoting late or surplus
  chunks at the stages was a wrong guess: 3 to 5 of 24.
- `kinsale` at 15 Gb/s had no busy reply while its streams opened (one run). Opens that arrive in one batch no longer refuse each other.

## Catching up in small pieces

`kinsale` at 38 Gb/s is briefly overloaded in its warm-up. Without admission it recovered within 2 s; with it, 22% of the chunks were refused
and the nodes needed 4.9 core-s/GB instead of 3.8 until the end. A paced stream sent pieces of 2 ms, so a light stream that was catching up
sent about 28 messages per chunk through every hop. Pieces now cover 200 ms, up to 128 KiB. In one run each, 7% were refused, at 4.4
core-s/GB, and the refusals ended after 5 s. This applies to the load generator and to `send --rate-mbit-s`. A stream now leads its paced
rate by up to one piece.

## Cold starts and failed backups

`kinsale` is briefly overloaded in its warm-up, when all its streams count as new. `experiments/cold_start_admission` refuses no chunk in the first
4 s of such an overload. Capacities are from three alternating rounds on one VM, by [the manual's method](../docs/performance.md).

| Build | Gb/s by round | p50 ms at 17.7 Gb/s | Core-s/GB there |
| --- | --- | --- | --- |
| `335842a` | 16.1, 17.7, 17.7 | 24 to 30 | 7.1 to 7.6 |
| With the patch | 16.1, 21.4, 19.5 | 35, 40 | 5.6, 6.9 |
| With the patch and `max_batch_interval_ms = 8` | 16.1, 19.5, 19.5 | 28, 29 | 6.3, 6.8 |

That is 1.1 times `335842a`, against 0.83 without the patch on another VM; the ranges overlap in both. But `initial_overload_stage` then stalled
for 10 to 20 s in 3 of 8 seeds, against none. Exempting only streams without a backlog failed 7 of 16. So it is not adopted. The interval of
8 ms deserves a comparison on all scenarios.

In seed 23077745, a limit was set from the rate of a log whose backup had paused, and new streams were refused for 9 s. The limit now
ends when a backup has stalled for 600 ms. `ingress_overload` still passed 16 of 16 seeds.

In seed 26063521, an idle shard refused new streams for 45 s. Late timers kept its limit from growing, and each refusal prolonged the limit, which
was three times the admitted rate. Such a limit now ends 4 s after the last shortage.

## Starved streams on ingress nodes without CPU time

With all ingress CPUs 300 times slower (`IngressCpuOverloadStarvesNoStream`), 7 of 12 seeds had a stall of over 10 s. The guess was
that admission refused too little or chose the wrong streams. A trace of each chunk showed that they waited for replication and for
partition moves, in a loop whose iterations took 0.15 to 1 s.

| Change, cumulative | Seeds of 24 over 10 s | Maximum | Delivered |
| --- | --- | --- | --- |
| Rejected, alone: sessions whose next result is overdue write one chunk before all others | 15 | 18.4 s | 10.6 Mb/s |
| The smallest window is 4 times wider in a saturated loop. Links had carried 96 KiB per round trip of 0.3 s. | 4 | 13.6 s | 16 Mb/s |
| Rejected: 8 times | 6 | 14.1 s | 16.5 Mb/s |
| A voter's offer counts as progress. A swap's candidate had given up just before the tail arrived. | 4 | 14.6 s | Not measured |
| Offers use the primary's links. A new link had taken 2 to 5 s. | 1 | 10.8 s | 15.6 Mb/s |
| The handshake of a feedback link gets two link timeouts. Its failures had reset routes and excluded the node. | 0 | 9.6 s | Not measured |

The controller's placement changed between the third row and the fourth. Simulated sockets report no arrival times, so the lag factor
stays at 1 there, and a busy peer looks like a slow port. The gain on real sockets is therefore probably smaller; it was not measured.

Of 24 more seeds, one stalls for 11.2 s; it was not traced. The longest stalls of the others that were traced belonged to partitions
that moved during the overload.

Open: real ingress shards with far less CPU time fare worse than in 0.3.0. With four competitors instead of two in
`test_ingress_without_cpu_causes_busy_replies_and_loses_nothing`, and only overload replies counted, the test takes 20 to 25 s with
0.3.0, and 36 s or more now (three runs each). Two holders do not help. Links to the shards time out, and the controller excluded
ingress nodes in turn, until it ignored link faults while the whole role is late. That was not the whole cause. An idle ingress shard now
takes about 6 ms of CPU time per second instead of 2, and wakes twice as often: it sends heartbeats to its followers, and has the stages'
feedback links.
