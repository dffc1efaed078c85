# ZA2: a live sender that connected during a replay was held back

**Found by** a model tester. A regression of the fix of [NE12](ne12-concurrent-connections.md).

**Symptom.** The live connection was not read for as long as the replay ran at twice its speed or faster.

**Cause.** A connection counted as live only by its last spooled packet, and it was held before it had one.

**Fix.** Until then, its first packet decides, by the same limit of 10 s.

**Cost.** The live packets end the replay's flows, as they did if the live sender came first (NE12's open case). So does an upload whose first packet is under 10 s old
and which has no predecessor. A sender whose packets arrive more than 10 s late still counts as a replay.

**Test.** `test_live_sender_that_connects_during_a_replay_is_not_held` in tests/system/test_tap_connections.py fails without the fix.
