# AN1: a cut file discards the intact file after it

**Found by.** A model tester.

**Symptom.** A file that ended inside a record was followed by another, as when `tcpdump -w -` is restarted in one pipe. The
second file had no events. With exactly 24 bytes missing, there was no error either.

**Cause.** The cut record took the next header as its data, and the search for a header began after that. The stage, the
chunk cutter, the scanner and the record filter each had their own framing loop, and three of them never resumed within a
file.

**Fix.** All four use `CaptureReader`. If no likely header follows a record, or none has arrived yet, it looks for a file
header or a packet header with a near timestamp inside the record. If there is one, the bytes after the record decide between
a cut and a packet that carries a capture. A header that starts in the last bytes is found in a copy of those 15 bytes;
waiting instead would delay every packet that ends in a line feed. `find_aligned_cut` handles a cut that leaves the framing
valid.

**Rejected and failed.** Searching backwards only after an invalid header analyzes the cut packet with foreign bytes, and
misses aligned cuts. Trusting every embedded header would let any host change the stream's link type. The property tests
found three mistakes in the first version: a timestamp near 0 counted as evidence, a wrong length that ended at the input's
end counted as confirmed, and equal timestamps skipped the check for aligned cuts.

Ten times as many seeds found misaligned headers that passed as records. One with a distant timestamp now needs an IP header
or usual lengths. They also found a cut within the longer header of the modified format, which was parsed as a packet.

1,500 seeds of the cut property found two more losses, both in big-endian files. A cut two bytes before the end of a record
header put the next magic number into the original length, which stayed plausible; the search for aligned cuts began only
after that header, so one packet vanished without an error. It now begins after the timestamp. And a pcapng block that
lacked only its last byte was completed by an equal first byte of the next magic number, which cost that whole file; the
copy of the last 15 bytes was kept only for pcap. Each has a test of its own.

**Remaining ambiguity.** After an aligned cut the bytes are a valid capture, so either reading can be wrong. A packet without
a valid checksum that ends in a header of its own file's format, in the middle of its payload, gives an `error` event and a
gap of those bytes. Files are sent from a payload's start, so a header there is a cut only if its packets are at least 1 s later than
the packet that would carry them. A bound of 100 µs was tried first, and took `CaptureDamage.TransferOfACaptureIsNoDamage` for damage: a
sender's clock can be that far ahead. Below 1 s no fix is possible, because an intact capture of a transfer has the same bytes, as
`KnownIssue.AlignedCutWithoutAPauseCostsNoPacketOfTheNextFile` asserts. The result is marked instead: a packet that only
its position keeps intact counts as `capture.possible_cut` (`CaptureDamage.PacketThatMayBeAnAlignedCutIsCounted`).

**Cost.** CPU seconds of `analyze`, median (range) of five alternating runs on a loaded machine. They include the other fixes
of the built-in stages, and two readers; a node runs one. The search for aligned cuts is 18% of the first profile, with
`memchr` as with vectors.

| Traffic | Before | After |
| --- | --- | --- |
| Mixed, 300 MB | 0.21 (0.20 to 0.24) | 0.37 (0.25 to 0.40) |
| Minimum packets, 100 MB | 0.19 (0.18 to 0.23) | 0.37 (0.25 to 0.43) |
| One-packet flows, 20 MB | 1.06 (0.96 to 1.18) | 0.99 (0.80 to 1.12) |

**Test.** `CaptureDamage.*`, of which two cut and damage a file at every offset for 36 pairs of formats, and
`RecordFilter.*`.
