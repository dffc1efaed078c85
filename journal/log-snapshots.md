# Snapshots of the live entries

## Problem

With [segment indexes](log-format-4.md#cost-of-a-start), a start still replayed each live entry's record: 0.83 microseconds and 240 bytes of index. So 40 GB of 6 kB results took 5.5 to 6.3 s, against an aim of 3,
and a full 4 TB disk would have taken six minutes. No function had 8% of that time. Half of it packed the entries into [runs](cold-entries.md) that the previous process already had.

## Options

| Option | Verdict |
| --- | --- |
| Tune the replay | Perhaps twice as fast, and it still reads 4% of the log |
| Replay on several threads | A node with one shard may have one core |
| Packed runs in each segment's index | A segment has 2.6 entries per partition, so nothing packs |
| Serve first, and load each partition on demand | Elections, manifests and compaction would all have to wait for a disk |
| An atomic snapshot in a file | Needs copy-on-write for up to 10 GB, and a second writer beside the log's |
| **A snapshot in parts, within the log** | Chosen. It had been rejected because it is rewritten whole, but packed entries take 0.4% of the log |

## Why the parts need no lock

A part has the live entries of one partition in a range of indexes, exactly as they are at the part's position. A start treats it as a drop record and an insertion, among the other records from the snapshot's first segment on.
So everything before a part is overwritten, and everything after it is replayed. What else a start needs from the earlier segments:

| Need | Source |
| --- | --- |
| A partition's header | Its record is written again before its first part |
| The retained segments | Their records are written again |
| The fragments of an entry that was unfinished | The replay begins at the oldest of them |
| A release by an entry that precedes the snapshot, commits after an earlier part of its partition, and is released before its own | That entry's record is written again when it releases |

A later segment's label names the snapshot, so it is durable by then. It is only a cache. Damage in what the start reads, a missing or short file, or an entry that refers to a freed segment, all lead to the full replay, which alone judges damage.
A log with a packet archive writes none, because the archive needs the released entries' records too; its entries are chunks, of which 40 GB replay in under 3 s.

A snapshot is written when the log has grown by 16 times its size, and has at least 131,072 live entries and as many new records. So it adds at most about 6% to the writes of a sink with a backlog, and an ingress log without one writes none.
The log's free space must be 16 times its size too. Without that rule, logs of 8 MiB with 20,000 short streams overwrote each snapshot before the next, compacted without pause, and took 250 streams per second instead of 800
(`eagerpipe-sim --profile tombstones`, 4 of 8 seeds). Spacing the snapshots by their measured size did not help. So a log that is over a third full of very small entries starts from its indexes.
A run with removed rows is encoded again, because those rows may name a deleted tenant's streams.

Tests compare it with the running log after 60 restarts, and with a full scan after 60 power losses. A simulator build that wrote snapshots without pause, in parts of 200 bytes, passed 8,000 schedules.

## Measurements

`experiments/log_restart/measure_node_restart.py` kills and starts a real sink with one shard and unread results of 6 kB, three times per size. It ran on a 32-vCPU VM, **on tmpfs**, because that VM's disk was too small for both holders.

| Live log | Entries | Serves after, s | All copies are complete after, s | Resident MB |
| --- | --- | --- | --- | --- |
| 4.2 GB | 682,000 | 0.41, 0.34, 0.40 | 0.76, 0.70, 0.60 | 71 to 73 |
| 40.7 GB | 6,648,000 | 1.18, 1.26, 1.13 | 2.28, 2.17, 2.08 | 207 to 209 |

So ten times the log takes three times the time and memory, and each further result takes 23 bytes. On a disk, a start also waits for about 0.5 GB of reads: the newest 256 MiB, the snapshot, and the later indexes.

What still grows with the entries is 0.13 microseconds each: the tail since the snapshot, and two passes over the packed rows, which check the extents and rebuild each segment's accounts. That extrapolates to under a minute for a full 4 TB disk.
The comparison with the other holder, and the sink's loading, take as long again, in steps beside other work. Storing the segments' accounts would remove the passes, but those cannot be exact at one position while the parts are not.

An earlier study's script fills only 0.09 and 0.69 GB, with results of 2 kB, and allows 0.25 s and 6.7 MB per GB. **It still fails,** with 0.48 s (restarts of 0.6 and 0.8 s) and 10.2 MB (21 bytes per result).
Those logs are hardly larger than the verified part, and such small entries have no index. The table gives 0.04 s and 3.7 MB per GB.

**Wrong guess: a step of 64 KiB per millisecond is fast enough.** Beside a writer that fills each batch, the snapshot then spanned 40% of the log, all of which a start replays. A step now writes a quarter of what others wrote since the last.
