# Each input packet once, or counted

## The problem

Use of version 0.1.0 as a customer would showed losses and duplicates with exit status 0: 6,725 packets of 4,725 from
overlapping uploads, 2,838 of 7,568 lost to a ring buffer, 4,631 left in a spool after a credential rotation, 10,000 of 19,000
repeated after `stream close`, and 7,358 of 41,400 lost to one flipped bit. There were three causes. A directory's position
was one modification time. A spool's identity was a file path. A restarted tap knew only the latest generation.

## A file's identity

| Option | Result |
| --- | --- |
| Name and offset | Rejected: a ring reuses names, and rotation renames. |
| Inode and offset | Rejected alone: `tcpdump -z` and rsync make a new inode of old content, and a ring makes new content in an old inode. |
| A hash of the first packet | Rejected alone: a filtered copy starts with the same packet. |
| A checksum of the whole sent prefix, found by the first packet | Chosen. The inode and status only tell which files need no reading. |

A copy in progress is shorter than the sent prefix, so that checksum cannot be compared. The fingerprint therefore has
checkpoints. With doubling offsets, a file of two packets could not be told from one of three with the same first packet, so
they grow by a quarter.

The ledger is a separate file, not a field of each spool fragment. In a fragment, damage would lose the offset too, and the
packets would be both counted as dropped and read again. SQLite would give the same atomic commit, but no other part needs it,
and the commit is one checksummed append.

Following 10,000 old files took 2.9% of a core, against 8.3% before, on a loaded machine (one run each). The gain is only
that the listing interval grows with the listing's duration. inotify was not tried: it misses other hosts' writes to NFS.

## Shorter copies

| Input after a longer one was sent | Before | Now |
| --- | --- | --- |
| A regular file with the same first 4,096 bytes | Sent again, with a notice and exit status 0 | Refused with 65, as a pipe is: the cluster has no checksum at that offset |
| A regular file of under 4,096 bytes | Sent again silently | Compared with the saved head. The heads of all file names share 4,096 files, which bounds their space. |
| In a directory, 600 of 1,000 packets and then 2 new ones | Taken for a copy: 2 packets lost uncounted | Compared with the longer file and sent whole; refused with 65 if that is gone |

Two cases still repeat packets. A file that shares only a prefix with another is another capture, and is sent whole. A followed
directory without its ledger is sent again, because its checksums are counters; the tap now says so.

## A ring's losses

Holding every file open would prevent the losses of a ring that deletes, but fills the disk that the ring is meant to bound,
and does nothing for one that truncates. Instead the tap reads ahead to count while its spool is full. What a ring writes
and overwrites between two listings cannot be counted by any reader. The sign of it is that the file which was the newest of
its writer is gone. The first rule used the newest file of the directory, which a second writer hides.

## A spool's position in the cluster

| Option | Result |
| --- | --- |
| Store the generation and its offsets in the spool before sending | Rejected: a synchronized write before each generation's first chunk, and a generation number is reused after its tombstone expires. |
| Ask for every generation's position, and let the checksum name the input | Chosen. It also recognizes reruns of files that share a name, on any host. |

The checksum continues across generations. For input that cannot repeat, it is a counter from a random number, so empty chunks
with drop counts are found too. A pipe keeps its content checksum, so a tap that dies between the acceptance and the
acknowledgment of an empty chunk can report its drop count twice.

## Crashes and power loss

Each read is appended at once, and the sender joins fragments into chunks. That closes the window of uncut bytes, and also
removed a copy and a checksum pass. For 400 MB in four alternating runs on a loaded machine, CPU seconds of `send`:

| Input | 0.1.0, with link-time optimization | Now, without |
| --- | --- | --- |
| File | 0.60, 0.56, 0.51, 0.69 | 0.51, 0.67, 0.55, 0.61 |
| Pipe | 1.44, 1.73, 1.72, 2.65 | 0.92, 1.13, 1.53, 1.49 |

A synchronization per chunk was rejected before (tap-resume.md), and still is for pipes and interfaces. A second thread
synchronizes only fragments that are unaccepted after a second. A directory synchronizes before it sends, because its ledger
must never be behind the cluster.

## Quiet time

A pipe that stalls and a link that is quiet look the same. Without quiet time for pipes, `tcpdump | send` would report no flow
of a quiet link. So it needs evidence of a live capture: a whole last record, with the present time. A live writer that stalls
exactly between records for longer than a flow's timeout still splits that flow.

## What the property test found

The first version had passed every example test of directories. The first 80 seeds found:

- A file with an incomplete first packet has no fingerprint, so its compressed successor was not recognized, and one packet was
  counted as dropped.
- A ring file that was overwritten with an equal size kept its mark of being counted: 842 packets were lost uncounted.
- A recovered spool did not extend the saved head of a pipe, so a short rerun repeated up to 25 packets.

Seed 9021 later found that a short rerun was not compared with that head once its spool had released its start.

## One dropped packet too many

Seed 2 later failed once on a loaded machine, with 4,800 packets missing and 4,801 dropped. An empty pcapng file of 48 bytes
is overwritten there by a pcap file, in writes that end at 29, 87 and 94 bytes. If a listing skips the first size and finds the
second, the file seems to have grown, and neither content has a packet to identify it. The old record took the new size, and
was then retired with unread bytes. Pausing the tap for exactly those writes gave the same message and excess at the first attempt.

The first guesses were a truncation between the listing and the read, and the rule for a ring that has wrapped around. A delay
of 15 ms before each file's update reproduced nothing in 24 seeds. Neither explains that ring step, but scripted tests showed that
both were bugs too:

| Sequence | Error in the count | Change |
| --- | --- | --- |
| A file without packets is overwritten by a larger one whose whole records end earlier | +1 | Compare the offsets before the record takes the listed status |
| A file with packets is overwritten by a longer header | All its packets uncounted | A fingerprint without a packet contradicts one whose first packet it covers |
| An open file is truncated between the listing and the read | +1 | A new record takes at most the file's present size |
| A file grows, is listed, and is overwritten before the read | -1 | The old record keeps the mark of unread bytes |
| The newest file with packets and its successor are overwritten, and a later empty file is not | +1 | An unmodified later file shows that the ring has not wrapped around |

With random delays of up to 25 ms before the tap's reads, and of 120 ms after 30% of the ring's writes, 10 of 192 new seeds with
a paced ring failed before these changes, and none after.

## Killed reruns of a short pipe

Seed 26 of the pipe's property test delivered 47 packets of 30. Its steps with random kill times failed in 12 of 600 runs, and
random steps of the same sizes in 14 of 600. After these changes, none of either did.

- A rerun released its spool as far as an earlier generation matched. After a kill, the rest could not be compared with the saved
  head, and was sent again. An undecided comparison now releases nothing before it has passed the head.
- A kill between the progress file's write and the fragment's left a gap with the checksum of bytes that were never sent. A rerun
  then skipped them, or missed the generation's end and repeated its packets. That gap now has the offset and checksum of its start.
- A file header followed by a gap passed as a repetition of the saved head, so the gap's packets were not counted.
