# How the log uses the disk

Ingress writes every byte twice, so at 60 Gb/s the logs take 15 GB/s, and at 2 KB per chunk up to a million entries per
second. All figures are from `experiments/log_throughput` on a 32-vCPU EPYC VM with ext4 on a virtual disk, while builds
and tests of others kept 10 to 20 cores busy. Variants ran alternately. "Written" counts both copies; CPU time includes
the transport and the load generator.

## Where the write runs

A worker thread costs two wake-ups per batch and reads the bytes from another core's cache. Writing on the shard's
thread avoids both, but must never wait for a device. Three shards, 64 KiB entries:

| Storage, variant | Saturated: GB/s | Core-s/GB | One entry in flight: p50 ms | Core-s/GB |
| --- | --- | --- | --- | --- |
| tmpfs, write and sync inline | 4.7, 5.4, 3.8 | 0.60, 0.53, 0.69 | 0.19, 0.22, 0.19 | 0.95, 0.99, 0.93 |
| tmpfs, both on the worker | 6.9, 6.1, 5.8 | 0.61, 0.71, 0.76 | 0.25, 0.26, 0.27 | 1.67, 1.70, 1.77 |
| ext4, both on the worker | 2.04, 2.50, 2.27 | 0.93, 0.80, 0.89 | | |
| ext4, write inline, sync on the worker | 2.50, 2.33, 2.47 | 0.84, 0.78, 0.71 | | |
| ext4, raw 1 MiB write and `fdatasync` | 2.68, 3.16, 2.70 | 0.26, 0.21, 0.26 | | |

On tmpfs the worker gives more throughput per shard only because it adds a core; per byte it costs more, and under light
load almost twice as much. So tmpfs, where `fdatasync` returns at once, is used inline. The same system calls are made.

On ext4 the inline write saved about 10% of CPU, with no clear gain in throughput. It was not kept: a buffered write can
wait for the journal or for dirty-page throttling, and a shard that waits stalls streams that do not use its disk, and
cannot even report that the disk is slow. Reads try the page cache inline with `RWF_NOWAIT`, and go to a second worker
if they miss.

## Early writeback: failed

The guess was that the device idles while a batch of up to 4 MiB is copied, and that `sync_file_range` after each part
would overlap the two. It was slower in all six comparisons. GB/s on ext4:

| Raw | One write, one sync (kept) | Writeback per 1 MiB | Writeback per 256 KiB |
| --- | --- | --- | --- |
| 2.59, 2.35, 2.32 | 2.60, 2.14, 1.77 | 2.17, 1.93, 1.64 | 2.22, 2.00, 1.43 |

Over these and the earlier pairs, the log reached 76 to 100% of raw synced writes.

A whole cluster with four ingress shards on that disk and 1 MiB chunks, each run right after a raw run with four
writers. The machine's load average was 50 to 60, and other programs used the disk too:

| Offered Gb/s | Delivered Gb/s | Written GB/s | Raw GB/s | Ratio |
| --- | --- | --- | --- | --- |
| 10 | 3.5 (invalid: the load generator was late) | 0.88 | 1.73 | 51% |
| 13 | 9.5 | 2.38 | 2.12 | 112% |
| 10 | 10.1, p99 169 ms | 2.53 | 2.34 | 108% |
| 13 | 7.9 (invalid) | 1.98 | 2.91 | 68% |

## One batch at a time

Several outstanding batches would let the next copy overlap the sync, but any of them could then be torn, and a valid
record would say nothing about the records before it. With one batch, each batch record proves that all earlier bytes
were synced. That is what tells a torn tail from corruption, and what makes it safe to reuse a file as soon as the batch
record with the new head is durable. The shards of a node overlap each other instead.

## Fragments

An entry record that lists its fragments would have to be rewritten whenever one of them is copied forward, and could be
as large as a segment. Fragments therefore name their payload and offset, and move alone.

The first version had fragments of up to 256 KiB and read one per call. A replay with 16 KiB of credit then read and
verified sixteen times what it sent, and a payload that arrived in small frames was replayed one frame per loop
iteration. Fragments were then limited to 64 KiB ([now 128](payload-checksums.md)), and one read takes several. Writing 4 MB entries cost 0.55, 0.50 and 0.53
core-s/GB afterwards, against 0.47, 0.49 and 0.52 before.

## Small entries

With 2 KB entries on four shards, the profile was flat: 32% kernel, 7% CRC, 12% `malloc` and `free`, and cache misses on
index entries that the payloads had evicted between write, commit and release. Thousands of entries per second:

| Change, alone | Before | After |
| --- | --- | --- |
| Preload mimalloc (not kept) | 436, 469, 378 | 516, 471, 388 |
| Reuse released index entries, last in, first out (kept) | 405, 422, 371 | 493, 441, 455 |

Twelve shards then wrote 15.1 and 15.5 GB/s of 64 KiB entries with a commit p99 of 25 ms, and 1.11 and 1.17 million 2 KB
entries per second with a p99 of 14 ms, on 12 cores. A third pair of runs got under half of those cores from the busy
machine, and reached 5.4 GB/s and 0.41 million.

## Preallocation

Overwriting is two to four times as fast as appending, on tmpfs and on ext4. Files are reused last in, first out, and a
nearly empty segment is freed early, so a log reaches its working set quickly. `log.preallocate` removes the slow first
pass too, at the price of the whole limit on disk and a slower start.

It was off at first, and the benchmark runner turned it on. Without it, one run of `kinsale` at 15 Gb/s delivered 9.8, so it is now the
default, bounded by 8 GiB per shard and half of the free space. Preparing files in the background was not built: it would double the
disk's writes just when the first load arrives.

## Direct writes

On a disk, a batch cost a copy into the page cache, its writeback, and two wake-ups of the worker thread. It is now one `O_DIRECT`
write with `RWF_DSYNC` through io_uring, whose completion waits for the loop's next poll. A tenth of `kinsale` (3,004 streams,
2 Gb/s, three nodes per role, 6 s) on ext4 on a virtual disk, in alternating runs. The kernel's block and journal threads are not counted.

| Variant | Ingress cores | Sink cores | p99 ms |
| --- | --- | --- | --- |
| `335842a` | 1.38, 1.42 | 1.14, 1.16 | 11.3, 11.8 |
| Carried CRCs and one message per small chunk or entry, `log.write_method = "buffered"` | 1.38, 1.40 | 1.01, 1.03 | 10.4, 11.0 |
| The same with direct writes | 0.94, 0.96 | 0.67, 0.67 | 10.7, 13.0 |

A payload's inner blocks are written from its receive buffer. That needs a file offset that is congruent to the address, and so up to
4 KiB of padding. A payload is copied instead if its padding would exceed the 1/32 that it is charged for. Two designs were not built.
Receiving into a mapped segment gains only on tmpfs, where the write's copy is 4.7% of the ingress profile. Receiving into one aligned batch
buffer would put refused and unverified bytes into the log.

### Writes that never completed

With `IORING_SETUP_DEFER_TASKRUN` and an edge-triggered eventfd, a log on ext4 sometimes stopped for ever: at least six times in 38 system
tests. The first guess was the `EEXIST` that reaping returned. That was a second defect: at shutdown the main thread waited for the
outstanding write, which `IORING_SETUP_SINGLE_ISSUER` forbids, and a check ended the process.

A timer that fired 3 s after a submission showed the cause. The eventfd's counter included the signal of the last write, and
`io_uring_get_events` had run after that signal and found nothing. A second call returned the completion at once. So on Linux 7.3
the signal can precede the deferred work, and no other follows. A single-threaded program did not reproduce it in 6,000 writes.

The ring now has no flags, and its own descriptor is watched level-triggered, so no notification can be lost. The price is that a
completion interrupts a sleeping shard.

### Cost at a higher load, and fewer writes

Two fifths of `kinsale` (12,000 streams, 6 Gb/s, five ingress nodes with 3 GiB logs, 11 s) on ext4 and 14 cores of a busy VM, alternating.
All six runs passed. **Ingress costs 0.83 times as much as in `335842a`, which misses the required 0.6.**

| Version | Ingress cores | Sink cores | p50 ms |
| --- | --- | --- | --- |
| `335842a` | 2.68, 3.11, 2.73 | 1.18, 1.43, 1.21 | 20, 19, 18 |
| Direct writes | 2.27, 2.30, 2.28 | 0.79, 0.82, 0.82 | 29, 26, 25 |

An earlier pair had 1 GiB logs, which hold under 4 s of this load. There the new version refused 2.4% of the chunks, and `335842a` none.

Submitting and completing writes takes about 0.33 of these cores, and copying small payloads into aligned buffers 0.18. Two changes were
[switched within one run](data-path-cost.md#fourth-pass-what-limits-the-capacity) of that load with TLS. The standard error is 1.1% for ingress and 1.6% for the sink.

| Change, alone | Ingress | Sink | Kept |
| --- | --- | --- | --- |
| Non-temporal stores for the copy | +0.5% | -0.3% | No |
| At least 5 ms between writes | -5.3% | -5.3% | Yes, as 40% of the batching budget, so only under load |

## What a start makes of damage

| Finding | Effect |
| --- | --- |
| Damage in the last batch | It counts as a torn write, and the other holder's copy wins. An idle log appends an empty batch, so that its data is not last. |
| A damaged payload of a live entry | That entry is corrupt. |
| Damaged fragment or entry records, with their summary intact; a missing retained segment | Only those entries are corrupt, or in their copy's gap. |
| A damaged index; a damaged summary, with its records and the next summary intact | None. The segment is rewritten. |
| Any other damage, a missing segment, or segments of two histories | All of the shard's copies have an unbounded gap. Intact entries are kept. |
| A file whose inode or first record cannot be read | The same. The log excludes that file from its next write on, even if it becomes readable. |
| A device that fails every read, a file without access permission, or a later format version | The node does not start, and the log is unchanged. |

A directory without files is a wiped log. A log that starts wiped or damaged keeps the empty file `segment-4294967295` until the
map no longer counts on its former contents, so that another restart cannot conceal the loss.
