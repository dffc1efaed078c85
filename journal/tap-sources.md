# One packet clock per source, and no reading during an overwrite

Two parts of the tap inferred facts that nobody had recorded, and together had ten known issues.

## PCAP-over-IP senders

A stream has one packet clock, and 0.3.0 put all of a listener's connections on it. `StreamSet` (424 lines) held connections back for each other, with
eight flags each and limits of 2 s, 20 s, 120 s and 16 MiB. Each limit had an input beyond it, which gave interleaved uploads, split flows or a paused live sender.

| Option | Result |
| --- | --- |
| A stream per connection | No ordering problem, but each upload's flows end with it. Sensors that upload rotated files are the main users. |
| A spool per connection, chained in the sender | The comparison's positions would span spools, and a crash between two needs a new rule. |
| Leave a waiting connection unread | Simplest, but a live sender behind a dead connection of its own address is paused, and its capture program drops packets. |
| **A stream per source, and a backlog file for a waiting connection** | Chosen |

A connection is never interleaved with another, so a wrong decision costs one flow boundary or some latency, and no gap. The limits now only say when the tap stops
waiting for an earlier connection's last bytes. The backlog file is not recovered after a crash. The connection is reset then, which is the existing contract.

Wrong guesses: continuing an address's *latest* stream sent an upload behind a short live connection, so a connection continues the stream with the nearest packet time.
Treating any unread byte as "the tap is the bottleneck" let a trickling sender extend the wait forever, because a poll every 5 ms sees its bytes before the reader does.

## A directory's writers

A stream per writer needs either one ledger that commits several spools atomically, or ledgers that agree on who owns a file across renames and compression.
File names do not identify writers: `eth0-1.pcap` and `eth1-1.pcap` differ as `ring0` and `ring1` do. It would also split a directory of unrelated captures, which is
promised to be one stream. Unlike connections, unsent files can be read in any order, so `FileMerger` interleaves those whose times overlap. Overlap is decided by the
first and the last packet, not the highest time, because one wrong timestamp would otherwise move the rest of its file behind the whole backlog.

**What the input cannot tell.** Files that arrive after an overlapping one was sent still split flows. Take one file of 600 s. In history A its writer is the only one, and its results are due. In B a second writer
delivers those 600 s after any delay. Until then the directory has the same bytes, and stored `flow` events cannot be withdrawn. The tap reports B when that file arrives (`test_file_that_arrives_after_an_overlapping_one_is_reported`).

## Overwrites in place

0.3.0 read a file while it was overwritten, and told new packets from old ones by their times. It even sent the old capture's unread rest. Clock steps, reordered packets and second wraps defeated that.

Now the tap only decides *whether* an overwrite is in progress: the last packet that it read is intact while the start has changed. A read lease says whether a writer has the file open, which
covers a pause within that last packet. The writer's offset in `/proc/PID/fdinfo` would be exact, but needs a scan of all processes, and fails in containers and for `pwrite`.

The randomized writer model (60 seeds each; all clock orders, where 0.3.0 passed only with monotonic times):

| Writer | Repeated | Mixed | Lost | Counted as dropped |
| --- | --- | --- | --- | --- |
| Truncates and closes after each cycle | 0 | 0 | 0 | 0 |
| Never truncates | 0 | 0 | Each cycle that is shorter than an earlier one | At least one packet each |
| First read within a cycle | 0 | Possibly one | Only the mixed one | |

The costs: a file is not streamed during its overwrite, the old capture's unread growth is counted instead of sent, and a ring that never truncates loses its shorter cycles, of which 0.3.0 lost one packet each.

**A wait that outlasted the writer.** `test_directory_delivers_or_counts_every_packet` had once missed one of 1,328 packets on an overloaded host. With 16 seeds at once on three busy cores, 7 of 400 miscounted, and each had
waited for an overwrite although its writers truncate. A rewritten file, or a new one with a freed inode, looks half overwritten while it is open and has the old size and last byte. That wait is right, but it had two errors:

- The tap looked for the close only every 500 ms, so a ring could overwrite the finished file first. Each listing now checks it.
- A capture that was replaced during the wait counted as dropped at once, even if its compressed copy was sent. It now gets a record, and is settled like any other that is gone.

Afterwards the same 400 seeds passed.

**What the input cannot tell.** At the first read of a file, a paused overwrite and two concatenated captures have the same bytes, and an open file says nothing, because `tcpdump` has its file open too.
So the tap sends it, and keeps the checksums around the largest step in time, where it continues if the file changes. It reports that change.

## Thresholds

A connection
becomes another source if its predecessor stays active for 30 s or 16 MiB, stalls for 5 s, or overlaps its packet times by over 1 s.

A pipe or connection is quiet only between records, and
if its last packet arrived within 10 s of its timestamp. A directory and a source of uploads are never quiet.
