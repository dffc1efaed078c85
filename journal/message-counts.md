# Counting messages instead of sampling time

## Problem

[Six passes](ingress-cost.md) over a flat profile had left `kinsale` at 16 to 20 Gb/s. Separate runs could not rank small changes: on shared Zen 3 VMs, the same build at 24 Gb/s took between 5.7 and 12.4
core-s/GB, depending on the host's other tenants.

## Method

Counts do not depend on the host. A temporary build counted each frame by service and kind, each flush by its reason, and each copy and log read, per shard and second. Each count was compared with what
the design implies. The nodes ran in the real-time scheduling class on a Zen 5 VM with other load.

## Two defects

| Per ingress node and second | Expected | Found | Cause | After |
| --- | --- | --- | --- | --- |
| Frames on snapshot links, at 4.2 Gb/s per node | About 500, since each link sends once per tick | 6,240 | At this rate the log's age makes most checkpoints due, before the replay budget does. Those barriers left one by one, and their snapshots were expedited. | 530 |
| Sends of a tap link because its credit is low, at 2.5 to 2.7 Gb/s per node | Far fewer than the 2,750 chunks | 2,130 | Two or three elephants' links held all speculative credit, so the 40 other links had none standing, and most of their chunks needed a request. | 820 |

- **Barriers that the log's age makes due join the batch,** unless the log wraps within seconds. The four nodes of that run then took 3.74 core-s/GB instead of 4.06 and 3.81.
- **Beyond its standing credit, a link holds no more than it leaves for others.** In one pair of runs at 28 Gb/s, the old rule collapsed and this one passed with a p99 of 27 ms.
  - Rejected: also granting a link's whole request from that room. Links with a lasting backlog then take all of it again.
  - The rule is off while the reserve is too small for every link's standing credit. There it cost one heavy link among 400 idle ones a third of its rate.

With both, one run of the whole job passed 40 Gb/s on that VM, at 3.6 core-s/GB, and the run before it collapsed at 36. [The manual](../docs/performance.md#the-main-job) has the figures with default scheduling.

## Placing threads does not save CPU time

Wrong guess: a CPU for each ingress shard saves 16%. That came from two separate runs, of which the unpinned one had collapsed. These placements took turns every 0.6 s within one run at 18 Gb/s,
six times each, on a Zen 3 VM that lost 3 cores to its host. Cells are the median cores running, and waiting for a CPU.

| Placement | Ingress | Reassembly | Later stages and sink | Generator |
| --- | --- | --- | --- | --- |
| **The kernel's** | 7.75; 0.83 | 4.83; 1.12 | 3.56; 1.04 | 3.12; 1.88 |
| A CPU for each ingress shard | 8.00; 0.03 | 5.06; 1.26 | 3.73; 1.36 | 3.34; 2.32 |
| Eleven CPUs for all ingress shards | 7.79; 0.05 | 4.94; 1.08 | 3.66; 1.02 | 3.20; 1.95 |
| A CPU for each ingress and reassembly shard | 8.08; 0.04 | 4.92; 0.09 | 3.76; 1.53 | 3.24; 2.77 |
| `SCHED_BATCH` | 7.83; 0.86 | 4.84; 1.39 | 3.62; 1.16 | 3.10; 2.83 |
| `SCHED_RR` | 8.37; 0.21 | 5.34; 0.52 | 4.03; 0.51 | 3.70; 1.75 |

Pinning only moves the wait from ingress to the others, and a pinned thread cannot leave a CPU that the host withholds. So there is no such setting.

## What did not work

Longer batches near saturation, in single runs at 24 Gb/s on a quiet Zen 3 VM, where the default delivered all of it with a p99 of 3 s:

| Variant | Delivered, Gb/s |
| --- | --- |
| Every shard uses the whole `transport.max_batch_interval_ms` | 19.4 |
| Also polls every 3 ms | 18.2 |
| Also a tap's link sends once per 20 ms | 22.3 |

## What stands in the way

A saturated ingress shard has the same profile by function as a healthy one, but handles half as many bytes. Its backlog outgrows the forward cache: it reads 58% of its output back from the log, recomputes checksums over a third as many bytes, and
compacts live chunks. Meanwhile thousands of streams and partitions move. [Grants](grants.md) now keep that backlog at the taps, so goodput holds, but the busy replies fail the scenario. So the capacity is the load at which no shard saturates for more than about a second, in the warm-up or when the host withholds a CPU.
