# PE11: a file that was overwritten in place repeated packets

**Found by** a model tester. A ring that reused its files without truncating them gave 3,000 events of 2,000 packets.

**Cause.** The new first packet made a new record, which was sent to the file's end, with the old capture's remaining packets. The next change
contradicted what was sent, so the file was sent whole again.

**Fix.** The ledger has a checksum of each file's last 32 bytes. While those remain after another first packet, the reader ends before the final run of packets
that are older than the first. It also withholds the last new packet, whose end may be old bytes.

**Rejected.** The times alone: a file of captures that were concatenated out of order looks the same, and its rest would never be sent. The ledger's
existing checksums: they cover prefixes, and the old prefix is gone. Waiting until the old end is gone: a shorter capture never removes it.

**Limit.** A compressed file, or a new capture with earlier times, is still read to the file's end. If the old packets stay, the last new one is counted as dropped.

**Cost.** 20 bytes per present file in the ledger. Such a file is read three times after each change.

**Test.** `test_file_that_is_overwritten_in_place`.
