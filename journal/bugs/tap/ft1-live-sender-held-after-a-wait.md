# FT1: a live sender was held for a whole replay after the tap had made it wait

**Found by** a model tester. [ZY1's fix](zy1-zy3-waits-of-a-live-connection.md) was incomplete, and 0.2.0 holds no connection.

**Symptom.** After a wait of over 10 s, for a replay of its address or for a full spool, a live connection got one read, and no other until the replay ended.

**Cause.** From its first spooled packet on, the last packet read decided whether it was live. The tap's own wait had made that packet old, and a held connection reads no newer one.

**Fix.** A connection stays live once one of its packets was current when it was read. That caused [GT1](gt1-live-backlogs-out-of-step.md).

**Open.** A connection whose first packet waits for over 10 s looks like one with a late clock, which the known issues list.

**Test.** `test_live_sender_waits_only_for_a_part_of_a_replay` now sends more than one read, and fails without the fix.
