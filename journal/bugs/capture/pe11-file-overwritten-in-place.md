# PE11: a file that was overwritten in place repeated packets

**Found by** a model tester. A ring that reused its files without truncating them gave 3,000 events of 2,000 packets.

**Cause.** The new first packet made a new record, which was sent to the file's end, with the old capture's remaining packets. The next change
contradicted what was sent, so the file was sent whole again.

**Fix.** The ledger has a checksum of each file's last 32 bytes. While those remain after another first packet, the reader ends before the final run of packets
that are older than the first. It also withholds the last new packet, whose end may be old bytes.

**Found in the fix** by a model tester. RB3: a truncating ring whose packets all end alike has those 32 bytes too, and a step of its clock then lost up to a
whole file. The ledger now also has a checksum of the last packet's header, with its time, and only that proves old packets. RB4: a writer that paused within the
old last packet left no whole one, so the file was repeated. Bytes that are no record, before the old end, now also withhold the last new packet.

**Rejected.** The times alone: a file of captures that were concatenated out of order looks the same, and its rest would never be sent. The ledger's
existing checksums: they cover prefixes, and the old prefix is gone. Waiting until the old end is gone: a shorter capture never removes it.

[RB10](rb10-in-place-ring-within-a-microsecond.md) and [RD7](rd7-in-place-pause-after-last-header.md) have replaced these rules.

**Limit.** A compressed file is still read to the file's end. If the old packets stay, the last new one is counted as dropped.

**Cost.** 40 bytes per present file in the ledger. Such a file is read three times after each change.

**Tests.** `test_file_that_is_overwritten_in_place`, `test_truncated_file_with_an_equal_end_is_sent_whole`,
`test_writer_in_place_that_pauses_within_the_old_last_packet`.
