# GT3: an outage uses up the time limit of a hold (open)

**Found by** a model tester. It is a cost of [FT7's fix](ft7-long-hold-loses-a-closed-upload.md); 0.2.0 has it too.

**Symptom.** Two uploads of different hours met a spool that was full for 65 s. The earlier one's flow was split, with the tap's notice.

**Cause.** The limit of a hold includes waits for space.

**Narrowed.** The limit was 60 s and is now 120 s. The sender's kernel counts those waits too. Excluding them would bring FT7's loss back for a tap whose link is slower than the replay, and a loss is worse.

**Test.** `test_long_replay_beside_a_later_upload_splits_no_flow` is expected to fail at the same limit. It has no outage.
