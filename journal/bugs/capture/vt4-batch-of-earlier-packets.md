# VT4: a ring that is overwritten in place lost a cycle after a batch of earlier packets

**Found by** a model tester. It was a regression of UT2's fix.

**Symptom.** After 1,500 consecutive packets that were earlier than the cycle's first, 4,990 packets were missing, one was counted as dropped, and `send` exited 0.

**Cause.** The search for a provably new packet ended after 1,000 others.

**Fix.** Only packets within the old capture's times, and implausible ones, count toward that limit.

**Cost.** The search reads all of an old capture that no tap has read.

**Test.** `test_ring_loses_no_cycle_after_a_long_batch_of_earlier_packets`.
