# How the tap resumes, spools and retries

This describes version 0.1.0. tap-input-ledger.md has what changed in reruns, the spool and its synchronization.

## Telling a rerun from new input

A rerun must duplicate nothing, and different content must become a new generation. For a file, the tap reads the accepted
prefix and compares checksums: 0.65 s for 3 GB in the page cache. For a pipe that is not enough. `cat file | send -` twice
is a rerun, but a restarted `tcpdump | send -` must not wait until it has captured as much as the last one.

| Option | Result |
| --- | --- |
| A pipe is always a new generation | Rejected: the rerun is duplicated. |
| A pipe always continues the stream | Rejected: the same, within one generation. |
| The checksum also carries a checksum of the first 4,096 bytes | Chosen. New input is recognized at once, or after a quiet second. Input with an equal head is compared in full. |

It halves the checksum of the whole stream to 32 bits, so one in 4 billion different inputs with an equal head and length
is taken for a rerun. If a pipe differs only after more bytes than the spool holds, its start is gone and the tap fails.

## The spool

A full spool blocks its reader instead of dropping. Dropping would corrupt `cat file | send -` under a slow cluster, and an
interface's kernel buffer already counts what it drops. Each record carries the current file header, so that chunks whose
generation was closed during a long outage can start a new one.

## A refused retry wasted a window of data

With the sink full and 600 streams of 4 MB chunks waiting, one tap sent ingress 1.6 TB in 18 minutes, all discarded. The
assumption had been that a busy reply arrives before much data leaves. In fact the stream's whole window leaves with the
header. A retried chunk now sends its header, and its bytes 4 ms later, doubling to 100 ms while refusals continue.

| | Bytes received by ingress per busy reply |
| --- | --- |
| Before | 950,000 |
| After | 9,000, including each stream's first attempt |

An explicit "continue" reply would be exact, but needs a protocol change for a gain of a few milliseconds on chunks that
were already delayed by 50 to 250 ms.

## CPU

Figures are from a machine at two times its core count in load, so only CPU time means much. A profile of `send` had 29% of
its samples in one `std::ranges::copy`, which GCC 12 compiles to a byte loop for a const source. With `std::copy_n`, user
time for a 3 GB file fell from 2.2 and 2.3 s to 1.4 and 1.1 s. System time is about 1.8 s. 20,000 files of 20 kB take 1.3 s
of CPU, and one tiny file 31 ms of wall time.

A later profile of `send` had the copy of each chunk out of the cutter, and page faults on the memory that malloc had
just returned. These were changed together; three alternating runs with 2 GB on a loaded machine:

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A chunk takes the cutter's buffer; `mallopt` keeps freed chunks | CPU for a file | 2.1, 2.0, 1.7 s | 1.3, 1.5, 1.6 s |
| A 512 KiB pipe, and `mallopt` | Wall time for stdin | 5.3, 5.9, 6.4 s | 3.6, 3.4, 3.9 s |
| A result's buffer is allocated once | `results` of 35 MB | 0.22, 0.15, 0.14 s | 0.09, 0.09, 0.07 s |

## Synchronizing the spool

Not built. The spool passes 450 MB/s on tmpfs, and this machine's disk took 200 MB/s of synchronized writes under load.
Most segments are deleted before the kernel writes them. A sync per chunk would put every byte on the disk, and block the
thread that reads the interface meanwhile, which drops packets. The power-loss limit stays in the manual.

## The reply timeout

A lost acknowledgment or busy reply is repaired by opening the stream again after 4 s. A fixed timeout has a hazard, found
by reading and not reproduced: opening again discards the chunk's queued bytes, so a link that needs more than 4 s for them
would never complete it. The timeout now doubles, up to 64 s, until a reply comes.

## The fields of InputMapping

`send` gives its
input's offset after the first packet and the low half of the checksum there, the input's offset of the generation's first record, the input's
offset minus the generation's after the chunk, and two flags: 1 if the checksum covers bytes that it has lost, and 2 if a listed generation ended where this one starts.
The libraries set flag 4, and give only the first two fields, of the generation itself, if its first packet ends within 4,096 bytes.
