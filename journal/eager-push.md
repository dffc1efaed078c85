# Eager push against store-and-forward

## Problem

With store-and-forward, a chunk's latency is the sum of its stages and transfers, and no stage works on it while it
travels. Eager push should bring the latency near the slowest stage. The targets: on `eager_latency.json` a p50 at least
2.5 times lower than store-and-forward with static ports (goal 12.5 ms, bound 10 ms), and on `transfer_wait.json` under
10% of the latency without compute.

The baseline is the same code with `transport.transfer_mode=store_and_forward`. It still pipelines across chunks.

## Measurements

`bench/compare-eager-push` runs these variants in turn. The figures below come from a shared 32-vCPU machine with logs
on tmpfs, four variants at a time. In round 1 other jobs used every core; in rounds 2 and 3 about 80% of the CPU was idle.

| `eager_latency`, p50 in ms | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Eager, striped | 29.6 | 17.0 | 16.8 |
| Eager, static ports | 30.1 | 16.8 | 16.7 |
| Store-and-forward, striped | 45.5 | 39.8 | 38.5 |
| Store-and-forward, static ports | 52.6 | 44.3 | 43.7 |
| Last row / first row | 1.8 | 2.6 | 2.6 |

Eager push alone gains 2.6 times. Striping alone gains 1.1 times, and adds nothing to eager push here, because one port
(3.2 ms) is already faster than the slowest stage. The scenario passes on an idle machine. The goal of 12.5 ms is missed.

| Four 6 ms stages, 4 MB chunks | Eager, striped | Store-and-forward, static ports |
| --- | --- | --- |
| `transfer_wait`: p50 in ms | 41.5, 14.8, 14.3 | 63.1, 46.8, 45.8 |
| `transfer_wait`: share of latency without compute | 41%, 29%, 25% | 52%, 48%, 46% |
| `one_in_flight`: Mb/s of one stream | 1,107, 2,323, 2,362 | 595, 698, 704 |

With one chunk in flight, eager push carries 3.3 times as much. **The 10% target is missed.**

An earlier set of three rounds at a load average of 50 gave 17.8, 29.3 and 24.7 ms against 46.5, 56.9 and 57.4 ms. Eager
push needs a core for each hop at the same moment, so it loses more to a busy machine than the baseline does.

## Where the time without compute goes

One traced eager run of `transfer_wait`, 303 chunks, in ms:

| Part | p10 | p50 | Mean |
| --- | --- | --- | --- |
| From the due time to the first compute | 1.0 | 1.2 | 2.2 |
| Gaps in which all four stages do I/O or wait | 0.7 | 1.4 | 4.0 |
| From the last compute to the consumer | 0.7 | 0.8 | 1.0 |
| Latency | 13.8 | 15.5 | 21.7 |

The first and last parts alone are 13% of the median. They include six emulated hops and the sink's replication, so they
stay when the middle gets shorter. A stage needs about 9 ms for its 6 ms of compute, because the same thread also
receives and sends the chunk.

## Tried

| Change | Result |
| --- | --- |
| The tap sends each 128 KiB piece before it produces the next, instead of filling its window | The median chunk's first compute moved from 1.34 to 1.08 ms, and p50 from 15.3 to 14.8 ms, in one pair of runs on a busy machine. Kept. |
| Real-time priority for the whole run, to hide other jobs | p50 15.1 ms and 30% without compute at a load average of 70: about as on the idle machine. |
| One core per stage node, in case a loopback wake-up puts the receiver on the sender's core | 29.4 against 35.7 ms in one pair of runs on a busy machine. Inconclusive; repeat it on an idle one. |

Not tried: smaller first frames, and polling instead of sleeping while a chunk is in progress.
