# What limits one machine in 0.4.0

## Problem

The target for `kinsale` was 2.5 times the capacity of 0.3.0, at least 40 Gb/s, and 0.6 of its CPU time. [The manual](../docs/performance.md#the-main-job) has the results, which miss
all three. These measurements show why. They are single runs of 12 s on a quiet Zen 3 VM, with [profile-guided optimization](profile-guided-optimization.md), unless stated.

## Half of the CPU time does not depend on the bytes

The job has 30,000 chunks per second at any load. On a busy Zen 5 VM, with real-time scheduling and no profile:

| Cores | Ingress | Reassembly | The other stages | Sink | Generator |
| --- | --- | --- | --- | --- | --- |
| 2 Gb/s | 4.2 | 1.7 | 1.4 | 1.1 | 1.4 |
| 20 Gb/s | 7.2 | 4.2 | 2.0 | 1.4 | 2.9 |

So the nodes spend 280 µs per chunk before its size matters, and 2.8 core-s per further GB, which is within [the limit of 4.0](where-the-time-goes.md#how-the-limit-is-counted) that was counted on slower cores. The chunks themselves are cheap: in `small_chunks`, ingress takes
23 µs for each. The rest is the cost of a message on a cold connection. An ingress node reads about 8,000 and writes 6,000 per second, at 27 µs each. Each tap's link has only 68 chunks per second, so nothing can be
batched there. A site whose streams used three shards would share messages; a prototype saved 10% that way, but only for taps of hundreds of streams.

## The warm-up fails first

Its fast packet time opens the flows of a minute in 4.5 s. That costs decode 2.5 times its later CPU time, the sink 1.6 times and reassembly 1.5 times. In its profile, the largest function that the
steady state lacks takes 0.1 of 20 cores. At 24 Gb/s the machine is saturated in seconds 2 to 5, and the backlog reaches into the measured time, although the busiest ingress shard then has 72 to 75%.

These ran at 24 Gb/s without admission. Each row includes the changes above it.

| Change | Core-s/GB | p99 of small streams; elephants, ms | p99 in the eighth second, ms |
| --- | --- | --- | --- |
| None | 5.70 | 607; 2,227 | 84 |
| The whole batching budget from 65% utilization, instead of 85% | 6.37 | 3,640; 6,440 | 4,020 |
| Loops poll every 3 ms from 70% | 5.50 | 176; 1,321 | 53 |
| 1 MiB of input per wake-up, and four decode nodes | 5.65 | 85; 607 | 53 |

None passes, and the second row shows that single runs cannot rank them. Ten or twelve pairs of ingress and reassembly nodes, or five decode nodes, were no better. At 22 Gb/s the defaults passed, and
longer batches failed, so nothing was changed. At 27 Gb/s ingress stays at 93 to 95% after the warm-up, and 25 are delivered.

## The release's other misses

These are of the final comparison, whose passes are in the manual.

| Target | Result | What stands in the way |
| --- | --- | --- |
| Twice 0.3.0's capacity with TLS | 12 Gb/s had an elephant p99 of 108, 89 and, on a contended host, 3,348 ms. 0.3.0's runs at 8 and 10 Gb/s had 95 to 142 ms, and a late load generator. | Ingress takes 8.2 to 8.5 cores at 12 Gb/s, as at 22 without TLS. See [its cost](ingress-cost.md#tls). |
| 1.5 and 3 times Flink | 1.4 and 2.9, at 22 Gb/s, the only load tried. On another VM, 21 Gb/s passed once each against 13.6 and 6.8, which is 1.5 and 3.1. | One run of `passthrough_64k` fell behind after its eighth second, with a saturated reassembly shard and 2,825 stream moves. It was not traced. |
| No longer stalls than 0.3.0 | `failover_storm` 2.6 s against 2.4, and `peak_failure` 2.9 s against 3.6, in one run each | **`peak_failure` fails, and 0.3.0 passes it.** In a second run, on Zen 5, the failed criterion was the elephants' p99 in seconds 25 to 45: 308 ms against 150. It was not traced. |
| 40 Gb/s on Zen 5 | 36 and 40 Gb/s got 7 to 42% busy replies, while the host withheld up to a core | The warm-up, as above: ingress shards stay saturated after it. |

## The third holder's cost

`small_chunks` at 350,000 chunks per second, without a profile. Each entry is now logged three times instead of twice, and [packed](cold-entries.md).

| | Ingress cores | Sink cores | p99, ms |
| --- | --- | --- | --- |
| 0.3.0 | 7.1 | 5.2 | 92 |
| 0.4.0 | 9.5 | 6.8 | 157, which fails the scenario |

With larger chunks the releases are about equal: `kinsale_short_flows` at 5 Gb/s takes 17.6 core-s/GB against 18.0, and `kinsale_all_payload` at 12 Gb/s 9.8 against 8.8. Both pass, with less than half of 0.3.0's median latency.

## Disks

Wrong guess: `kinsale` collapses on a disk at a quarter of its rate. `dd` wrote 2.2 GB/s, but that was the host's cache. After about 8 GB the virtual disk sustains 480 MB/s, and the logs' preallocation
uses up that burst. The logs write 2.6 bytes per input byte at 2 Gb/s: two copies, padding, and the results.
At 1.3 Gb/s, which by that ratio is about 90% of the sustained rate, the p99 was 42 ms for elephants. The disk's burst credit during those 12 s is unknown, so this does not prove the target of 70% for a long run.
