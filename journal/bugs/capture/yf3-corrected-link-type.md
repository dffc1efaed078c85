# YF3: a file with a corrected link type was not sent if its header also differed otherwise

**Found by** a model tester. A regression against 0.2.0, which [XT2](xt2-changed-copy-of-concatenated-captures.md)'s fix had left in part.

**Symptom.** A sent file was replaced under its inode by its correction, with another snapshot length or section option, a block before its first packet, or two link types.
Nothing was sent, with exit status 0. If all packets had one time, any change of only the header gave exit status 65 and a false report of an older capture's packets.

**Cause.** The ledger had only the old header's checksum, so the tap guessed that header by trying 512 link types in the new one. A miss counted as an equal link type.
A file whose packets have one time was never an edited copy, because a ring whose clock stands still starts each cycle at that time too.

**Fix.** The ledger stores a checksum of the packets' link types, and equal records count as sent only if that is equal too. An unused interface therefore repeats nothing.
A file with one packet time is an edited copy if it has all the old records after another header. Versions 1 and 2 of the ledger have no checksum of the records, so an edited copy is sent whole.

**Cost.** 8 bytes per ledger record, in the unreleased version 3; a ledger of an earlier build of 0.3.0 does not load. tests/stored_data/0.3.0.tar.xz is written again.
One hash step per packet, not measured. Seeds 0 to 3,999 of the in-place model have the same outcomes as before.

**Test.** `test_changed_header_sends_the_packets_again_only_with_another_link_type`; 11 of its 14 cases failed before.
