# Handling a batch at a time

## Problem

A 2 KB chunk cost about 65 µs of CPU time, three quarters of it in user code. The profile was flat, and its samples were on
the first load of each object: a shard has thousands of streams, so none of their state is in the cache.

## Roofline

On this VM, with huge pages and a working set of 32 MB, a dependent load takes 164 ns. In groups of 16 that are prefetched
together, an object of one cache line takes 20 ns, and one of eight lines 40 ns. So the number of dependent misses matters,
and the size of the objects hardly does. Flat stream tables are not needed for that gain.

## Changes

- **Record batch.** A small item took a pool buffer, a queue slot and three copies, and its channel was touched again when the
  frame was built. While a link has no backlog, the item is now written once, as a record, into the next frame's buffer.
- **Short CRCs.** ISA-L takes 22 ns for a 12-byte header. Up to 128 bytes now use the `crc32` instruction directly.
- **Group prefetching.** Received items, replies, acknowledgments, commits, replicated entries and stage turns are taken 16 at a
  time. Each pass over the group follows one more pointer. A channel's first item needs no allocation.
- **The generator** does the same for its due streams and its results, and keeps its events in a B-tree instead of a heap.

Each step alone: `small_chunks` at 120,000 per second, on 14 cores of a busy machine, with 4 ingress nodes, 4 sinks and 3 nodes per
stage, without link-time optimization, admission or moves. Two alternating runs each.

| Cumulative | Nodes' core-s/GB | Ingress cores | Four stages | Sink |
| --- | --- | --- | --- | --- |
| Before | 28.2, 28.8 | 2.44, 2.48 | 2.26, 2.34 | 1.97, 2.01 |
| Record batch and short CRCs | 25.6, 26.9 | 2.30, 2.37 | 2.05, 2.11 | 1.67, 1.85 |
| Group prefetching | 21.8, 22.0 | 1.88, 1.87 | 1.78, 1.80 | 1.42, 1.46 |

All steps: 300,000 per second with `bench/topologies/small_chunks.json` and default settings, on an idle 32-vCPU VM. The median
(range) of three alternating runs. The second row has unrelated changes too, and the sink's two changes that were not kept.

| Busy cores | Ingress | Four stages | Sink | Generator | µs per chunk | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| `c39b337` | 5.9 (5.7-6.2) | 5.6 (5.5-6.0) | 4.2 (4.1-4.9) | 3.4 (3.3-3.6) | 64 | 59 (58-70) |
| After | 4.7 (4.6-4.9) | 4.3 (4.2-4.5) | 3.0 (2.9-3.1) | 2.8 (2.8-2.8) | 50 | 53 (53-55) |

**The target of 750,000 per second is missed.** With four nodes per stage, 500,000 had a p99 of 165 ms at 26.5 busy cores, and 620,000
and 750,000 collapsed. On a VM whose host was busy, 450,000 passed one run of three, and `c39b337` none of three at 370,000. A chunk
costs no less at 500,000 than at 300,000, probably because two vCPUs share a core.

## The main job gains little

`kinsale` at 7 Gb/s, on the 14 cores, in three alternating runs, before the changes to the generator and the scans:

| Busy cores | Stages 2 to 4 | Sink | Nodes' core-s/GB |
| --- | --- | --- | --- |
| Before | 1.05 (1.05-1.14) | 0.99 (0.98-1.06) | 10.1 (9.9-10.8) |
| After | 0.98 (0.96-1.00) | 0.84 (0.81-0.90) | 9.6 (9.3-10.0) |

Its frames from taps carry one chunk, so there is no group to prefetch. Ingress takes 4.2 cores at 2.5 Gb/s (of short flows) and 5.0
at 8, so most of its cost is per message. The cluster and the taps make 91,000 socket writes per second for 30,000 chunks:

| Writes per second | Count | Set by |
| --- | --- | --- |
| Taps to ingress | 27,000 | One per chunk, and 3,000 acknowledgments |
| Replies to taps | 13,500 | 520 links, every 40 ms. A tap treats 80 ms without an acknowledgment as a stalled connection |
| Ingress replication, both directions | 18,000 | About 100 links, every 12 ms |
| Ingress and reassembly | 11,000 | 91 links |
| Accept marks; progress | 5,200; 3,300 | 39 links, every 6 to 12 ms |
| The rest | 13,000 | |

Only the first row follows the chunks. The others follow the number of links, so batching marks or progress further cannot gain much.

## Not kept

| Option | Result |
| --- | --- |
| Stage turns directly after each socket's read, for up to 1 ms per iteration | Stages cost 3% less relative to ingress with 2 KB chunks, and the same with 64 KiB (one run each). It would also change what the capacity estimate sees. |
| The sink sends progress at the commit instead of by a 10 ms timer, and appends cursors without a writer | No gain beyond the noise, and two simulator tests failed: a stall of 5.8 s against 5.5, and a throughput ratio of 0.78 against 0.8. |
| Collecting a frame's accept marks in the sink | Replaced by the prefetching of replies. |

## Open

- **Overload may have become worse.** Offered 18 Gb/s on the 14 cores, `passthrough_64k` delivered 2.9 and 3.4 Gb/s, against 4.0 and
  4.5 before. On the VM with a busy host, it delivered as much as before, but overloaded `kinsale` about 13 Gb/s (12-14) against 17
  (10-20). Both comparisons include other changes and had much outside load, and no cause was found. With only the record batch switched, the
  overloaded `passthrough_64k` delivered 1.9, 3.1 and 2.2 Gb/s with it, and 2.4 and 2.7 without. Each of those runs moved 6,000
  to 17,000 partitions and 13,000 to 20,000 streams.
- The p50 of `eager_latency` was 17.8 (17.3-18.2) ms against 17.2 (16.6-17.8), and higher in each of three pairs. In the simulator, the
  record batch changes it from 22.7 to 22.8 ms.
- Not tried: profile-guided optimization, which suits a profile in which no function of ours has over 5%.

## Wrong guesses

- `absl::flat_hash_map::prefetch` left the miss on the slot in place. The sink now calls `find` in its prefetch pass.
