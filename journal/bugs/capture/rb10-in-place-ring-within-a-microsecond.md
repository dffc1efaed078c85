# RB10: a ring that is overwritten in place still repeated packets

**Found by** a model tester, as a rest of [PE11](pe11-file-overwritten-in-place.md).

**Symptom.** The new capture's first packet had the time of the old one's last. 2,000 packets gave 3,000 events, with exit status 0. A step of the
clock did the same.

**Cause.** The reader looked for evidence that packets are old: a final run of up to 1,000 that are earlier than the first. Without it, it sent them.

**Fix.** The burden of proof is reversed. A writer writes in order, so a byte is known to be written only if a later one has changed; preallocated zeros
already followed that rule. While the file has the old last packet, the proof of a change is a record header that the old content cannot have: its
time is outside the range that the ledger has for the old captures. The reader ends before the last such header. So no clock can make it send an old
packet that the tap has seen; an overlapping one only delays new packets. Packets before the new first one's time prove nothing either, because a lap
that no tap has read may have left them.

**Found by the new test,** which pauses at every byte: an old header whose first byte was overwritten has a new time, and the search after damage
finds it. A proof must therefore be plausible and directly follow a record.

**Rejected.** A checksum per block needs no times, but locates the writer only within a block, so a ring that never truncates would lose a block in
each lap instead of a packet. A checksum per packet makes the ledger grow with the input.

**Found in the fix** by a model tester:

| Find | Cause | Fix | Test |
| --- | --- | --- | --- |
| UT1: after a lap had ended in the old last packet, each later lap repeated | The ledger kept an end that was gone | It also has the end of the capture at the file's start, which takes over | `test_ring_whose_laps_end_in_the_old_last_packet_repeats_nothing` |
| UT2: each write cost scans of the whole file, 15 s for 1 GB | The search had lost its bound | It ends after 1,000 packets that prove nothing | `SearchForNewPacketsDoesNotReadAllOldOnes` |
| UT3: an edited copy with the old times and last packet was never sent | It has the bytes of a paused writer's file | A capture that starts at the old one's time is no later lap, unless all times are equal | `test_edited_copy_with_the_old_times_and_last_packet_is_sent_whole` |
| UT9: a preallocated ring withheld two packets and counted one | Its constant size passed for an old rest | A size that ends in unwritten zeros is not stored | `test_preallocated_ring_counts_each_packet_that_it_withholds` |
| UT11: a pause before a final block repeated the last packet; a withheld lap of one packet was not counted | No prefix ended after that packet; the lap had no fingerprint | One does; its first packet's time identifies the lap | `test_pause_before_the_last_block_repeats_no_packet`, `test_withheld_lap_of_one_packet_is_counted` |

The directory's property test then failed in one run of four. The end's checksums were read after the last check for an overwrite, and those of a truncated file
are empty and match every content. A check now follows them (`TailIsNeverOfALaterContent`).

The tester's 400 random rings then repeated no packet. Those that never truncate drop, and count, up to one packet per lap. A few with preallocation or pauses
within a record still have a count that is off.

**Limit.** If the times overlap, and the writer neither reaches the old end nor truncates, the new packets are not sent. The run then reports at least one
dropped packet and exits 1; before, it sent them and repeated old ones. One wrong future timestamp in the old capture has the same effect.

**Cost.** 185 bytes per present file in the ledger, which has version 2 now. 0.2.0 misread the earlier fields under version 1, and refuses this one.

**Tests.** `OverwrittenFileTest`, `test_file_overwritten_in_place_within_a_microsecond`,
`test_ring_that_never_truncates_repeats_nothing_after_clock_steps`, `test_packets_with_the_old_times_are_sent_or_reported`,
`SpoolTest.LedgerContinuesVersion1InVersion2`.
