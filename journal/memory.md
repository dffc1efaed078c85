# Memory growth in long runs

## Problem

In the [third promise check](promise-check.md#the-third-check), ingress grew in every quarter of 30 minutes, from 43.2 to 51.2 MB
resident, and reassembly and the sink grew too. The candidates were a leak, legitimate state (tombstones, map versions), and the
allocator, which kept every freed page. The main cause was none of these.

## Measurement

Four runs of `test_promises_hold_under_random_faults`, with seed 21 for 30 minutes, shared 8 cores. Each had about 1,335 streams
and 8,000 map versions. Live heap is jemalloc's `stats.allocated`. The figures are median MB per quarter.

| Variant | Process | Resident | Live heap |
| --- | --- | --- | --- |
| As before | ingress | 44.4, 47.4, 47.4, 49.5 | 14.6, 16.1, 16.8, 18.1 |
| | reassembly | 38.5, 40.6, 41.0, 43.4 | 9.5, 10.8, 11.4, 11.9 |
| | sink | 47.2, 47.5, 48.4, 51.0 | 15.4, 16.5, 17.2, 17.5 |
| Freed pages return to the kernel | ingress | 42.9, 43.6, 45.0, 45.8 | 14.8, 15.7, 16.8, 17.5 |
| | reassembly | 37.0, 38.3, 40.9, 42.7 | 9.5, 10.5, 11.4, 12.7 |
| | sink | 44.5, 46.7, 48.0, 47.5 | 16.0, 16.8, 18.0, 18.0 |
| The same, and the pool's cache is cleared every 10 s | ingress | 36.6, 38.4, 37.8, 38.6 | 6.8, 6.6, 6.4, 7.6 |
| | reassembly | 33.8, 33.2, 32.7, 33.9 | 5.6, 5.1, 4.8, 5.0 |
| | sink | 38.4, 39.4, 38.6, 38.4 | 9.2, 8.9, 9.2, 8.2 |

The live heap grew with the resident size, so the allocator was a wrong guess: returning pages alone did not stop the growth. The
fourth run, of the old code, dumped a heap profile every minute (`prof:true,lg_prof_sample:13`). These are mean MB per quarter.

| Process | `BufferPool::allocate` | All other call sites |
| --- | --- | --- |
| ingress | 9.7, 11.6, 12.8, 13.1 | 1.5, 1.6, 2.0, 2.4 |
| reassembly | 4.7, 7.5, 8.2, 8.3 | 1.2, 1.1, 1.2, 1.1 |
| sink | 7.7, 9.5, 9.8, 9.9 | 4.4, 4.9, 5.0, 5.0 |

**The cause was the buffer pool's free lists.** No pool ever had more than 4.2 MB in use. But each of its 47 size classes kept its
own peak, and faults keep setting new peaks in one class or another. The sum is bounded only by the buffer limit: 16 MiB in this
test, and 256 MiB by default.

**The rest, on ingress, is tombstones:** the call sites that grow are those of log entries and stream records. To confirm that they are
freed, three ingress nodes took 10,000 short streams three times, with a tombstone lifetime of 40 s. Their live heap without buffers
was 11.6 MB at the start; 36.6, 36.7 and 40.0 MB with the tombstones; and 21.1, 22.0 and 22.5 MB after each expiry. So a tombstone takes
about 1 kB on each holder. The 10 MB that stay after the first round are probably container capacity and thread caches; that was
not profiled. Map versions do not accumulate.

## Decision

Without `node.preallocate_memory`, a shard clears its pool's cache every 10 s, and jemalloc returns pages that stay free for 10 s.
After a surge of 200 streams, a stage node went from 89 to 34 MB resident within 15 s. With the setting, and in the load generator,
the pool and the allocator behave as before; `stats_print` shows no decay in any arena, and no background thread.

A second run, with seed 2 for 23 minutes, also passed: ingress had 37.6, 36.4, 37.1 and 37.4 MB resident, reassembly 34.5, 32.4,
32.7 and 33.6, and the sink 39.9, 39.4, 38.2 and 39.8. etcd still grows in every quarter, to about 60 MB.

| Alternative | Why not |
| --- | --- |
| Freeing only the buffers that were unused for the whole interval | It needs a low-water mark on the allocation path. The heap already keeps recently freed pages. Not built. |
| Decay without jemalloc's background threads | Only allocations trigger it. An idle node had not shrunk after 60 s. |
| Clearing the clients' pools too | Not built, so a client can keep up to its 128 MiB. `export` grew by 0.8 MB in a run before the change, and by 1.7 and 1.9 MB after it, to the same 32 MB; it was not profiled. |

**Cost.** `kinsale` at 700 Mb/s, with 3,000 streams, for 40 s without preallocation, alternated on 8 cores beside a fault run:

| | Core-seconds per GB | p99 of elephants, ms | Largest ingress node, MB |
| --- | --- | --- | --- |
| Before | 47.3, 48.2, 47.5 | 111, 91, 75 | 55, 55, 58 |
| After | 48.2, 49.6, 49.3 | 99, 111, 98 | 53, 50, 51 |

That is 2 to 4% more CPU time, probably from page faults and split huge pages. The latencies are too noisy to compare. The capacity
without preallocation was not measured.

## Tests

`test_only_a_node_with_preallocate_memory_keeps_its_memory_after_a_surge` failed for each of five mutations: no preallocation, no
retention of pages, no background threads, no clearing of the cache, and clearing it in a preallocated node too. `CheckpointTest`
measures 11.75 instead of 6 MiB between checkpoints without the 6 MiB rule, and 4 MiB if that rule always applies.

## A wrong check

The second variant's run **failed** with "P2: retained has wrong results". The final `results` got a stream's results from sequence 9
on, but 18 later ones were missing. All four live readers had them. The export's file times show that this stream reached the
retention time of 120 s during that read, so the sink deleted results ahead of the reader, which is documented. Pausing `results` with
a retention time of 6 s reproduces such a gap. The check allowed only a missing prefix. It now allows any expired result to be
missing, and still requires all others, and the order and content of all that are read.

## Preallocation by default

When the benchmark runner stopped turning `node.preallocate_memory` on, the main job's capacity fell below that of `335842a`. I suspected
the new data path, but the profile had page faults at its top. The warm-up grows every heap, the faults stop shards, and admission and
placement take that for overload, so the backlog outlives its cause.

Two fifths of `kinsale` (12,000 streams, 12 Gb/s, 11 s) on 14 cores of a busy VM:

| Version | Busy fraction | p99 ms | Core-s/GB | Partition moves |
| --- | --- | --- | --- | --- |
| `335842a`, whose runner preallocates | 0 | 27 | 5.3 | |
| Without preallocation | 0.35, 0.34 | 8,700, 8,300 | 7.4, 5.9 | 2,012 in the second run |
| With it | 0, 0 | 36, 40 | 4.9, 5.0 | 35 in the first run |

A node is sized for its buffer limit anyway, so preallocation is now the default. `up` turns it off, as it does for the log.
