# XS3: a preallocated file got a false drop

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** A writer paused twice within a packet that crossed the preallocated end. Every packet was delivered, and one was counted as dropped.

**Cause.** Fewer than 4,096 final zeros are no preallocation, so filling them is an overwrite. The replaced record's partial packet was counted unless it was sent by the next listing.

**Fix.** It is not counted while the same inode has the same whole records and a partial packet. The present record sends or counts that one.
Of the in-place model's seeds 0 to 3,999, two have one false drop less, and no other figure changes.

**Test.** `test_pauses_within_a_packet_beyond_the_preallocation`, which also checks that the packet is counted once if the file is removed instead.
