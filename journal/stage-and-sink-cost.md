# What the stages and the sink cost

## Problem

At 14 Gb/s, `kinsale` took 2.1 core-s/GB in reassembly, 1.03 in the later stages and 0.73 in the sink. The aim was half of each. **It is missed.**

## Where the time goes

Percent of each role's samples, with 8,000 streams at 2.4 Gb/s on four shared Zen 5 vCPUs, before the changes below. A later stage's node has about its full load there, and a sink a quarter.

| | Reassembly | Decode | Features | Classification | Sink |
| --- | --- | --- | --- | --- | --- |
| Kernel | 17 | 24 | 31 | 33 | 35 |
| Transport, pool and loop | 11 | 22 | 29 | 28 | 18 |
| Copies, checksums and the allocator | 15 | 11 | 10 | 9 | 7 |
| The stage, with its snapshots | 53 | 33 | 17 | 18 | |
| Replication and storage | | | | | 23 |
| The role, and the rest | 4 | 11 | 13 | 13 | 17 |

A later stage's node wakes about 550 times per second, and makes 0.3 to 0.4 system calls per chunk. Except for SHA-256 and the wake-ups, no function has 6%.
So messages are already batched, and what remains is the first touch of cold state in many places. `stage_cost`, which has cold state but no transport, gives 0.8 core-s/GB for reassembly and 0.2 for the
later stages together.

## Changes

The stages' figures are from two builds of `stage_cost` that shared a core, on four cores at once.

| Change | Gain | Kept |
| --- | --- | --- |
| A sink partition trims when it has grown by an eighth, instead of at each cursor | About 0.3 fewer log entries per result, of about 2, by count | Yes |
| Cursors, trims and stream entries are appended whole, without a writer on each holder | Not measured alone | Yes |
| A commit takes its record from the append, and decodes nothing | Not measured alone | Yes |
| B-trees for a partition's streams and the sink's routes | They had 6% of a sink's time while 6,600 streams opened per second | Yes |
| A stage's status finds its heaviest streams in one pass | The sort had 3% of a later stage in `kinsale`, and 6% with 100,000 streams | Yes |
| Snapshots sort their tables by buckets, reserve their size, and prefetch | Decode 4%, features 14%, reassembly's snapshots 4% | Yes |
| `tcache_gc_incr_bytes` of 4 MiB instead of 64 KiB | Reassembly and decode 3% | No. With the larger `tcache_max`, an idle stage kept 13 to 17 MiB after a surge instead of 2 to 7 (12 runs each) |
| Prefetch the flows of a chunk's first 16, first 100 or all packets | 1 to 3% slower | No |
| Inline the copy of each number that `ByteWriter` writes | None: 50 ns per header either way | No |

### Together

`kinsale` at 14 Gb/s for 16 s on a 32-vCPU Zen 3 VM, alternating with the same commit without these changes. Neither had the allocator's setting. The VM's speed varied, so
cores are relative to the load generator's.

| | Without | With |
| --- | --- | --- |
| Sink | 0.727, 0.723, 0.716 | 0.698, 0.677, 0.690 |
| Later stages | 1.009, 1.001, 1.000 | 1.013, 0.981, 0.985 |
| Reassembly | 1.993, 1.987, 1.983 | 2.011, 1.984, 1.984 |
| p99 of small streams, ms | 71, 54, 51 | 41, 44, 44 |

**The sink gains 5%, and the stages at most 1%.** With the changes, the three took 0.80, 1.16 and 2.32 core-s/GB on that VM. The wrong guess was that log entries and snapshots
were a large part. What stands in the way is the kernel and the transport, which are half of a later stage and of the sink, and which only longer batches reduce.

## Many streams

Opening a route costs a later stage about 5 µs and the sink about 40, mostly for replicating the stream's entry. With 400,000 quiet streams on three ingress shards, one fails silently:

| One run each | Longest stall | Busy replies |
| --- | --- | --- |
| Simulated, with synthetic stages | 0.7 s | None |
| Real, on that VM | 17.5 s | 4.8% |

Nothing was lost or wrong, and it no longer collapses, but the real stall exceeds P3's 10 s. With 90,000 streams it is 2.3 and 2.6 s. From there to 400,000, the load generator's CPU time grows tenfold, and
ingress's threefold. The suspect is `TapClient::follow_map`, which visits all of a client's streams for each map and each change that the locator finds: it took 20% of the generator around the
smaller failover. That is not confirmed at the larger size.

## Not tried

- **No accept mark for a small chunk:** ingress would forward it only once it is accepted. That removes a message per chunk, but adds the replication's 5 ms to every latency.
- **Cursors that ride on the next result.** The benchmark's consumer commits every 250 ms, which is 0.46 entries per result. An exporter commits every 5 s.
- Only not hashing payload would halve reassembly, and that changes results.
