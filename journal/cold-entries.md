# Memory for unread results

## Problem

A consumer's outage fills the sink's log, and each live entry was a heap object on every holder: 249 to 302 bytes per result, or 130 GB for a 4 TB disk.
The primary had 64 bytes more for its own record. The goal was 32.

## Options

| Option | Verdict |
| --- | --- |
| Read cold descriptors from the segments' indexes on demand | Manifests, elections, a failover's loading, compaction and subscriptions would all have to wait for a disk. Not built. |
| Compress runs of entries with zstd | I estimate 20 bytes per row too, but each access would decode a whole run. |
| Runs per key | A release would drop whole runs, but each search by index would visit every tenant. |
| **Runs by index, whose rows are differences; unpack an entry when somebody needs it** | Chosen. No format changes, and every method of the log still answers at once. |

## The log: `PackedRun`

A row has flags, the payload's size, the distance to the previous record, the payload's checksum, and the bytes in which its metadata differs from a **template**.
The log knows nothing of streams, but the closest template is the stream's previous result, and the two differ in two bytes: sequence and time. A run has at most
256 rows or 4 KB, and its rows never change. Removing one sets a bit.

Reads, transfers and the compactor share an `Entry`, and some change it. So `find_entry` removes the row and returns an ordinary object, which is packed again once nobody
refers to it. If it is unchanged, that only clears the bit. Scans take snapshots instead. One cursor per partition makes accesses in index order take constant time.

A partition starts packing at 128 entries. A busy ingress partition has about 50, which are released within seconds, so it pays nothing. Entries that release others are
never packed; there is one per stream, cursor and tenant.

A segment's list of its entries stores differences too: 2 to 5 bytes instead of 16.

## The sink: `ResultIndex`

A record is 8 bytes of bit fields, relative to its block of up to 1,024 and to a template per stream. Fixed rows keep the binary search by index, and the sums of
unread bytes. A value that does not fit starts a new block or template.

## Measurements

Two sinks with results of 1 to 3 kB from 8 streams, on tmpfs of a busy machine. The figures are the growth from 218,000 to 872,000 entries, for each run.

| Per entry | Before | After |
| --- | --- | --- |
| Resident bytes, after a restart | 271 | 22, 26, 21 |
| Allocated bytes, after a restart | 260 | 19, 27, 15 |
| Allocated bytes while running, the mean of both holders | 303 | 14, 23, 8 |
| CPU time of a restart, until the cluster is healthy | 0.64 µs | 1.0 µs |

**Such a restart takes 60% more CPU time per entry,** because it encodes each row, and decodes it for its checks, its manifest and the sink's loading.
The rule that shortened the retention of small results, to bound their memory, is deleted.

What still grows with the results is the time of a start and of a failover, which both visit every entry. A partition with many streams also gains less, because each run
has a template per stream: I count 20 bytes more per result at 73 streams per partition, as with 300,000 streams in 4,096 partitions.

**Wrong guess:** a row should use any template that saves bytes. Results of different streams differ in about 17 bytes, so all streams shared one template, and changed it
back and forth: 47 bytes per row. A row now starts its own template beyond 7.

**Wrong guess: writing a run again for each 32 entries that were read is cheap enough.** A standby rescanned its whole copy after each hedged payload, and that then took half of
the sinks' CPU time. The scan now continues where it ended and unpacks nothing, and unchanged rows are restored.

**Packing is not free for a busy partition of small entries.** In `small_chunks` at 300,000 chunks per second, a partition has over 200 live entries, and packing takes 13% of the sinks' CPU time and 6% of ingress's.
Rejected: no packing while a partition's entries live for under 4 s on average. That saved about 5% of the sinks' time, but their entries live about that long, so all partitions packed their whole
backlog in the same second. The p99 rose from 54 and 49 ms to 240 and 153, in alternating runs.
