# Fair scheduling

## Problem

With equal turns, heavy streams bore all of a shortage, and seven throttles paced recovery. One weighted fair scheduler with
a live and an excess class replaced most of them, and at first failed two simulator tests and `returning_node`. The suspect
was the minimum share of replay. That was wrong: a lower share on links made things worse.

All figures are simulated. The main tool was a table of due, accepted and delivered bytes per second, for affected and
unaffected streams apart. The scenarios are those of the two tests:

- **Survivor:** `lasting/lost_stage` with a decoder that is nominally 92% busy. With the simulator's CPU costs it delivers about
  what is offered, so a backlog hardly drains.
- **Ports:** `faults/slow_holder_ports` with the remaining ingress ports at 80%. Four elephants share three nodes, so one is full.

## Steps

| Cause | Change | Effect |
| --- | --- | --- |
| A stage queued a route in the class of its previous chunk, so each replay began as live traffic | The class of the next section | `returning_node`: from 1 to 8 of 8 seeds; unaffected streams keep 0.95 to 0.98 instead of 0.72 to 0.82 (with the next row) |
| A recovering stream's chunks were live up to its established rate. Its excess chunks then starved, and blocked the live ones | It is excess until it has caught up | Survivor: stalls of 4.2 to 8.2 s instead of 9.4 to 15.1 |
| An unaffected stream that was delayed once lost its credit and became excess | Credit accumulates from the last prompt chunk | Survivor: unaffected elephants kept at least 0.75 instead of 0.38 |
| Elephants drained their backlogs, and became live, before light streams had a first result | A recovering stream weighs a tenth of its rate, or what its replay needs | Survivor: 16 of 16 seeds instead of 14; stalls of 3.0 to 5.1 s instead of 3.9 to 6.3 |
| Taps that caught up filled the replication links, and admission took that for an overload | Their writes are excess, and wait while replication has a queue of 20 ms | Ports: 15 of 16 seeds instead of 10. Without the wait 11, and with 50 ms 13 |
| The first chunks after a failover were live | They are excess too | Ports: the test's six seeds pass, but only 20 of 24 others |

Two changes remove real defects and gained nothing measurable: channels wait for output memory by weight instead of in FIFO
order, and a flow is no longer charged for bytes that it wrote without contention.

## Dropped

| Attempt | Result |
| --- | --- |
| 2, 4 or 8 times the weight for replay, while output memory was still FIFO | Survivor: 10, 9 and 6 of 16 seeds, against 11 |
| A link turn of half a second of an excess stream's weight | Survivor: 12 of 16 against 14 |
| A minimum share of 5% on links | Ports: 11 of 16 against 15 |
| A minimum share of 5% for log writes | Bulk senders behind a slow disk stalled for up to 10 s |

## Rate-weighted against equal

The patch is in `experiments/equal_weights`. The seeds were new.

| Scenario | Rate-weighted (**chosen**) | Equal |
| --- | --- | --- |
| Survivor, 9 seeds | 9 pass; stalls of 2.9 to 4.3 s | 1 passes; stalls of 6.0 to 20.8 s |
| `ingress_overload`: elephant p99 in the surge | 403 to 2,270 ms (4 seeds) | 251 and 399 ms (2 seeds) |

Weights win in recovery. In the surge they do not, and the cause is not known.

## Open

- Flows within one round take equal turns. While many light streams wait for the log, an elephant therefore gets less than its
  weight: one waited 300 ms.
- `returning_node` passes 10 of 10 new seeds, but unaffected streams keep only 0.84 in the worst.
- In `peak_failure` the elephants catch up after 11 to 12 s instead of 10 (one seed).
- `ResultsStarveNoFenceAndNoReleaseInSinkLog` exceeded its limit on 5 of 21 seeds. In the examined ones the ingress log took
  nothing for 2 s, probably during compaction, on top of a refusal.

## Catching up at peak load

`peak_failure` failed on 6 of 6 seeds: elephants had a p99 of 0.5 to 13 s from 10 s after the failure. They waited in the ingress log while
the stages' ports were about 88% busy. The middle column is a copy of 23 s.

| Change | Elephant p99 (limit 150 ms) | Generated seeds 2000 to 2095 that pass |
| --- | --- | --- |
| None | 1.3 to 2.8 s | 61 |
| A recovering stream weighs its whole rate | 1.1 to 2.3 s | Not run |
| It weighs half of its backlog per second | 0.3 to 2.5 s | 58 of 94 |
| Three times its backlog | 0.6 to 1.6 s, and stalls of up to 9.5 s | Not run |
| Excess traffic gets at most 20% of a shard's bytes instead of 45%, and a lower minimum rate | Not run | 28 |
| It gets up to 99% | 101 to 217 ms | 65 of 95 |

None is chosen. With the concurrent changes to placement and backlogs, the whole scenario passed 5 of 5 seeds at 45%, 9 of 10 at 55%,
6 of 6 at 65% and 12 of 12 at 80%. In one real run each, `failover_storm` left unaffected streams 85% at 45%, and 79% at 80%.
