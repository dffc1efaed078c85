# The packet archive

An alert is of little use without its packets, and ingress had already written each of them twice. At 60 Gb/s, those two copies are 54 TB per hour, so the
archive could afford neither a third write nor an index entry per packet. [The reference](../docs/packets.md#design) describes the result.

## Where the packets stay

| Option | Verdict |
| --- | --- |
| A stage that writes capture files | Another copy over the network and another write, of all bytes |
| Keep the entries in the log | The log is sized for an outage, and refuses chunks when it is full. Every move would copy days of packets. |
| **Rename each freed segment into a ring** | No payload is copied. The ring also keeps checkpoints and dead records, and a lost copy is not replaced. |

A full ring renames its oldest file back, so the log still overwrites allocated blocks. Until then it appends to new files, [which is slower](log-storage.md) on a disk.

## The index

| Option | Verdict |
| --- | --- |
| One index per segment, built when the segment is freed | Live chunks need a second way to be found. A day has 140,000 segments on a node, and a stream is in most of them. |
| The same, with a directory of streams in memory | 200 streams times 140,000 segments |
| **Index at the commit, in a journal that is sorted into a file every 8 MiB** | One way for live and archived chunks. Memory has one run per stream and file. |

The journal needs no sync per chunk: a start reports the entries of the log's remaining segments again, so a record must be durable only before its segment is freed.
With four or fewer free segments, the log does not even wait for that.

## Starting in the middle of a stream

Chunks are cut at any byte, and a pcapng record cannot be read without its interface.

| Option | Verdict |
| --- | --- |
| Start at the previous checkpoint | Scans up to hundreds of MB for one flow, and depends on the snapshot's format |
| Let reassembly report each chunk's times and flows | They arrive after the entry is replicated, so they need a second entry per chunk |
| **The primary walks the record headers, and labels the entry** | Every holder gets the label with the entry. It costs a pass over the headers. |

The label has a Bloom filter of the chunk's endpoints, so an alert needs no offsets, and the flow need not have ended. The first version let a new primary search for the
next record, and could misread a pcapng file after a failover. The label now stores where the unfinished record ends.

The client first divided packets into flows with its own timeouts. That failed on a public MySQL capture whose times jump. It now runs the real reassembly stage with an observer.

## Who filters

At first only the client did, because a record can span chunks on different nodes, and an ingress node should not run a tenant's program. A query by host then transferred every chunk of its time.

| Option | Verdict |
| --- | --- |
| The node applies the whole query | It lacks the records that span chunks, and the first fragments of datagrams |
| The node compiles the expression | libpcap resolves host names, so a tenant could make an ingress node send DNS queries |
| The node cuts records out, and the client parses the rest | The parser judges a record by its successor, so a cut can look like damage |
| **The node returns parsed packets that may match, and the chunk's two ends** | The client joins the ends, keeps its exact filter, and takes the parser's state from the label |

The node passes every fragment, and any chunk whose label does not prove that it parses as in the whole stream. libpcap's `bpf_validate` is not enough for a tenant's program: it permits backward
jumps, its interpreter aborts at unknown operations, and its scratch memory is not cleared. The node checks those three itself.

## Only accepted chunks

A holder can remove an entry without learning whether it committed: after a move, or when it returns from an outage. Dropping such a chunk loses the second copy, and keeping it may return
bytes that were never accepted, since a tap can send other bytes with that sequence. It is therefore kept as uncommitted, and counts if any holder, the standby included, has the same entry as committed.

The simulator found 4 of 5,000 schedules in which only the excluded node had known that. Each descriptor now has the stream's checksum before the chunk, so an accepted chunk confirms its predecessor,
and the tombstone confirms the last. All four pass.

## The result

Every holder indexes a chunk when it learns of the commit, by its position in the log's segments. A freed segment is renamed into `archive/`, so no payload is copied, and
live chunks are found in the same way. The log frees a segment only after those index records are synced, unless its writers would have to wait. Threads of their own do all of
this, and a shard only sends replies, as [excess traffic](../docs/load-balancing.md#scheduling).

No node knows where a chunk is, so moves and old disks need no repair. A holder that removes an entry without knowing whether it committed indexes it as uncommitted. The client uses that
copy only if another holder knows the entry as committed, or if an accepted chunk continues its checksum.

For an alert, the client widens its search until the flow's timeout has passed on both sides, and lets `reassembly` divide those endpoints' packets into flows.

## What reviews and tests found

| Fault | Change |
| --- | --- |
| A failed rename left the log without that file | The log reuses it, and the archive loses that segment |
| The 17th concurrent query of a tenant was refused | Requests wait, and the links take turns |
| After two disks were lost in turn, and with the third node down, an empty answer claimed to be complete | A node that is down is a problem unless all other archives are older than the query's start |
| A second `send` of a finished stream indexed its tombstone with one lane, which hid the lanes | A restored tombstone is not indexed |

## Cost

[Performance](../docs/performance.md#packets) has the figures. In a profile of ingress with a full archive, the archive's thread took 3% of the samples, and decoding packets for the filter about 3%.
The walk of the record headers takes another 2 to 3%, or 0.05 core-s/GB, **also without an archive**, so that one can start in the middle of a stream.

`experiments/packet_archive/main_job.sh` compares the main job with and without an archive and a query. Its only attempt gave no result: the VM's host withheld 7 to 13 cores, and every run timed out, those without an
archive too. A ring that is still filling was not measured on a disk.

A second attempt, of three rounds in five modes at 14 Gb/s, failed in the same way: the host withheld 4 to 7 cores, and all runs collapsed. A fiftieth of the main job on two cores, with real-time
priority for the readers too, had a p99 of 30 to 46 ms without an archive, and of 45 to 93 ms beside a filtering query that never paused (three alternating runs).

With the nodes' filter, on two shared cores of a busy VM, in single runs at 4 and 20 GB: a short flow took 0.077 and 0.087 s (median; at most 0.35 and 0.27), against 2.8 and 48 s for `tcpdump -r`. A bulk read reached
448 and 414 MB/s, which is 38 and 33% of the disk's rate, and so below the half that three cores had reached.

On a quiet Zen 3 VM, the main job then took 7.67, 7.51 and 7.54 core-s/GB without an archive, and 11.49, 8.05 and 8.03 with a full one. The first of those collapsed, which was not traced. So the archive costs 7%.
`experiments/packet_archive/ingress_cost.sh`, which sends chunks of 175 kB to three ingress nodes, had predicted 3%: 2.23 (1.92-2.48) against 2.00 (1.70-2.10) core-s/GB in seven rounds.

## Cheaper retention and reads

| Change | Effect by itself |
| --- | --- |
| The nodes select a query's flows, with samples of the other packets' times, and the client keeps the replies for its later passes | A flow of 33 MB within 2 GB: 6.5 to 1.7 s, on two cores |
| `std::copy_n` for each packet, because GCC 12's `std::ranges::copy` copies constant bytes singly | 0.15 core-s/GB less in the client |
| Direct reads for ranges of 256 KiB or more, with eight requests per link | The node's bulk read: 1.2 to 0.8 core-s/GB |
| The client prefetches the records | 0.1 core-s/GB less |
| The journal keeps its records encoded, finds streams by hash, and ends only after four chunks per stream | Not measured alone. The archive's thread then had 1.8% of the main job's samples. |
| A filter that starts at its final size, one encoding of the label, and a margin that keeps a full ring recycling | Not measured alone. The three had had about 1% of the samples. |

**Retention is at its limit of 5%, and not shown to be below it.** Before the last row, three alternating pairs at 14 Gb/s took 8.38, 8.20 and 7.91 core-s/GB against 7.70, 7.80 and 7.76, and the functions that only
the archive runs had about 4% of a profile. After it, on a VM whose host withheld time, they took 8.85, 7.91 and 8.00 against 7.88, 7.50 and 8.23: 1.5% by the medians and 4.9% by the means.
What remains is per chunk: a cache miss for the stream on each of three holders, the field-by-field encoding, and the decoding of each packet for the filter.

**A bulk read misses half of the disk's rate:** 1.9 of 6.7 GB/s at 4 GB, and 1.7 of 4.3 at 40 GB, which are 29 and 39%. The earlier shares were too favorable, because the disk's figure included the start of one `dd` per segment.
The rate is that of one link, and suits a disk of 3.4 GB/s. Each byte is copied three times on the node and three times in the client, and the shard's thread and the client's two each take 0.2 to 0.3 core-s/GB on Zen 5.
Which of them limits the rate was not measured. Sending the reader's buffer without a copy would relieve the first.

| Fault | Change |
| --- | --- |
| With one node down, any query from before the archives' start exited with 11, although each chunk had its second copy | The map's times of lost disks decide, and whether that node is still a primary |
| A lost `log` directory beside an intact map did not count as a lost disk | A log without files counts |
| The shards list at different times, so chunks that were accepted in between passed for a gap, once in 1,500 queries | A listing with a gap is repeated, up to its own end |
| One second after a total power loss, with all nodes up, an answer lacked the last accepted chunk and claimed to be complete | A partition that is not active is a problem. The moment before its first commit remains open, because holders list no uncommitted live entry. |
