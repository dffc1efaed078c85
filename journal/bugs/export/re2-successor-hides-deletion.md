# An export under a new consumer name hid deleted results

**Found by** a model tester: after `consumer delete`, a new name continued the same destination with a gap, and exited with 0.

**Cause.** A name counted as the destination's first consumer, for which earlier deletions are no loss, although it had a
predecessor.

**Fix.** It is not the first for a tenant that a predecessor's scope includes.

**Test.** `test_successor_fails_for_results_that_were_deleted_after_its_predecessor`.
