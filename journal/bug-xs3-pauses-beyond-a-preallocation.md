# XS3: a preallocated file got a false drop

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** A writer paused twice within a packet that crossed the preallocated end. Every packet was delivered, and one was counted as dropped.

**Cause** (by reading). Fewer than 4,096 final zeros are no preallocation, so filling them is an overwrite. The replaced record's partial packet is counted unless it is sent by the next listing.

**Open.** No fix was attempted. `test_pauses_within_a_packet_beyond_the_preallocation_count_no_drop` is expected to fail.
