# The log's format 4: absent payloads and segment indexes

Four needs met in one format: followers that get only a descriptor, a start that does not read the whole log, a packet archive, and a write path
with one copy.

| Problem at 0.3.0 | Measured | Extrapolated to a 4 TB disk |
| --- | --- | --- |
| A start read and verified every segment | 0.5 to 0.95 s per GB | 20 to 38 minutes |
| One idle stream kept every later segment in the log | A start read 1,150 MB for 4.9 MB of live data | 33 minutes |
| The scrubber had one rate | 4.6 MB/s | 6 days per pass |
| Every live entry is a heap object | 290 to 405 bytes | 130 GB with 6 kB results |

## Absent payloads

An entry record with a reserved payload identifier has no fragments. Supplying the payload appends fragments and a second record of that index,
and discarding it appends a third. Recovery already kept the last record of an index, and no segment is reused before all that was appended is
durable, so no moment lacks the descriptor.

The trap was the documented limit that a released entry can reappear. Compaction copies an entry's record past the record that will release it, the
head then passes the releasing record, and a restart sees only the copy. An entry with a payload was then deleted for its missing fragments. An absent one
would come back as a committed entry whose payload no holder has.

| Option | Verdict |
| --- | --- |
| A drop record for each such entry | One commit can release 100,000 entries, and a damaged drop record is an unknown loss |
| Keep the releasing record alive until the others have left | Needs reference counts between records |
| **At the commit, log the releasing entry again if a released record follows its record** | One record, and rarely |

The first version did so only for a later segment. But a start applies a committed release as soon as it reads it, so an entry that a restore had inserted
later in the same segment came back once the releasing entry was released too. A start also writes that record if a crash came before the release.

## Where the index is

| Option | Verdict |
| --- | --- |
| Records and payloads in separate regions | Two synced writes per batch, either of which can be torn |
| An index of positions only | With 6 kB entries, the records are in nearly every page |
| A checkpoint of the live entries | Skips dead entries too, but is rewritten whole, so its cost grows with the log |
| An index file per segment | A second write beside the log's one outstanding batch, and two files to keep consistent |
| One footer per segment | Up to 8 MiB at once, which no buffer reserve has |
| **Blocks of 128 KiB within the segment, the last of which lists the others** | Part of ordinary batches |

The index repeats the records themselves, so both ways of reading a segment feed one `RecordReplayer`. A test compares their results after each of 60 power
losses. The next segment's label, or the retention record, points to the last block. Any flaw in an index falls back to the scan, so the index
can lose nothing. It even covers a damaged entry record, which the scan can only report as a gap.

An index takes 4% of a log of 6 kB results, and 0.1% of one of 175 kB chunks. It is not charged, because that would change the capacity that users
have planned for. It is therefore limited to about 1/8 of a segment, and omitted above 68% of the limit; 68% and that eighth stay within the 80% at which
compaction still makes progress.

Sealing a segment can take one more synced write. That made a probe of a slow disk with 128 KiB segments report a third of its rate. A log that each
start verifies whole never reads its indexes, so it now writes none.

## Damage that a start no longer sees

I7 needs a restarted disk to be compared, not to be read. Every read verifies its extents, so unverified damage is the same as damage that occurs just after a
start, which replication has always had to handle. Half of the simulator's schedules now verify only the last segment; 6,800 schedules passed. What
changes is how long the damage uses the failure budget. Two things bound that: the newest 256 MiB are still verified first, and the scrubber's first pass
starts at once, at 64 MiB/s.

A repair used to copy every segment up to the damaged one, because only the head can leave the log. The head now passes intact segments by retaining them.
The same step frees dead segments behind an idle entry, if it frees three for each that it retains. The start in the table above now reads 280 MB.

## Cost of a start

`experiments/log_restart` starts one shard with a cold page cache, on ext4 on a virtual disk of a busy VM. Three alternating runs, in seconds:

| Live log | Every segment verified | Default |
| --- | --- | --- |
| 2 GB of 6 kB entries | 2.53, 2.05, 1.46 | 0.62, 0.61, 0.54 |
| 8 GB of 6 kB entries | 10.24, 10.23, 7.83 | 1.87, 1.88, 1.81 |
| 8 GB of 175 kB entries | 5.94, 7.53, 7.26 | 0.72, 0.70, 0.74 |

A whole sink with 5.2 GB of 12 kB results had two complete copies again after 1.7 s, against 12.4 s with 0.3.0 (one run each).

What remains is about 1.3 microseconds of CPU time per entry, for page faults, B-tree insertions and three passes over the entries. Shards start in parallel.
Extrapolated, 40 GB of 6 kB results take 9 s on one shard and under 3 s on four, and 40 GB of chunks under 3 s on one. **So one shard misses the goal of 3 s for
40 GB of small results,** for the reason that [Memory](#memory) gives.

With [packed entries](cold-entries.md), 8.7 GB of 6 kB entries took 1.47, 1.57 and 1.56 s. The replay unpacked entries only to release them or to read one field. Without that, alternating runs took
1.25, 1.03 and 1.15 s. That extrapolates to 5 s for 40 GB on one shard, so the goal is still missed. The kernel has 30% of what remains, and packing 25%.

On an idle 32-vCPU VM, with 4,096 partitions on one shard, 4 GB of 6 kB entries took 0.66 to 0.80 s and 34 bytes each, and 40 GB took **5.5, 6.3 and 5.5 s** and 22 bytes each. That is all CPU time, and no function has 8% of it.
[Snapshots](log-snapshots.md) have since cut that to 1.2 s. The scrubber then read 66 MB/s, or 5.7 TB per day.

Two fixed costs showed only once the payloads were no longer read. On a busy virtual disk, with 33 files:

| Step | Before | Change |
| --- | --- | --- |
| An `fsync` of the directory and an `fdatasync` per file | 9 ms per file, or 6 s for 40 GB | One `fsync`, and up to 32 concurrent `fdatasync` calls. `syncfs` would wait for other programs' data. |
| Writing the newest file again, page by page, in case a failed sync has left clean pages | 0.5 s | Only pages that `mincore` shows as cached. Direct writes leave none. |

Prefetching the blocks of the next eight segments, not only of the current one, took 8 GB of results from 3.3 s to 1.4 to 2.0 s on that disk.

## Memory

An entry with 100 bytes of metadata took 486 bytes, because metadata beyond the 88 inline bytes went to a heap block of twice that size. It now takes 309: 128 for the
entry, 112 for its metadata, and the rest for two B-trees and its segment's list of entries. A sink whose streams have short names gains next to nothing,
because its metadata was inline: 249 and 302 bytes of resident memory per result in two runs, against 283.

**The goal of 32 bytes per unread result is missed by a factor of ten,** and no layout of `Entry` reaches it. The log promises its roles every live entry's
metadata without waiting, and replication walks all entries for a manifest. The goal needs:

- cold, committed entries kept as runs (partition, key, first and last index, epoch, segment), with their descriptors read from the segment's index on demand;
- reads of descriptors that can wait, for subscriptions, backfill and compaction;
- a sink that loads a partition from its stream and cursor entries, without visiting each result;
- totals per partition and key in each index, so that a start reads those and not the items.

The last step also removes the start's cost per entry. It needs a further record type, and no conversion. The goal was later reached
[without any of these](cold-entries.md).

## Room for the packet archive

[The archive](packet-archive.md) needed no other change of the format:

- A sealed segment describes itself. Its index has every fragment's position and checksum and every descriptor, so the notes of a segment that is not yet
  archived can be rebuilt without reading payloads. The archive's own index, sorted by stream, is a separate file.
- A file's name means nothing, and a segment below the head that no retention record names is free. So a freed file can be renamed away, and an archived one
  renamed back, at any moment.
- A payload's checksum is separate from its record's. Erasing a tenant's extents in an archived file leaves the other records valid. The index repeats the
  metadata, so it must be erased too. Within the log, an erased payload would pass for damage; such a segment is freed first.

## One copy per holder: not built

A cost model received frames into the log's mapped file and sent them from there with `vmsplice`. It saved 22% of all CPU time, but could not restart, and
overwrote live data at each wrap. Its parts are smaller than that sum suggests:

| Part | Measured |
| --- | --- |
| The log's copy on tmpfs with huge pages (`experiments/log_throughput`, 175 kB entries) | 18% of 0.50 core-s per written GB, or 0.18 core-s per delivered GB, of about 7 |
| All log writes and other kernel code in the model's profile | 0.52 before and 0.11 after, of 8.65 core-s/GB |
| Writing through a mapping with non-temporal stores | 2% of the total on EPYC, with 5% of noise |
| On a disk | Nothing: direct writes already use the receive buffer |

So the log's share is 2 to 5%, and only on tmpfs, which no deployment that needs P1 uses. Mapping the files would also add the whole log to a node's resident
size, and turn a truncated file into `SIGBUS`.

Nothing cheaper stood out in a profile of a tenth of the main job: `pwritev` took 1.8% of the samples, the `stat` after each write 1.0%, and no function of `src/storage`
over 0.1%. That `stat` stays, because it keeps a deleted or moved log from acknowledging.

A safe design would lend the buffer pool pages of **data segments**, which hold no records and are retained from their creation. A second version of the fragment record
would name a position in such a segment, and be written only after the frame's checksum has passed. Frames could then complete in any order, and refused bytes
would stay unnamed. A data segment would be freed once it has no live extent, no slice and no page in a socket. Records have a version and a length so that this can be
added without converting anything.
