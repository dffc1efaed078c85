# XT3: a tap that was killed within an overwritten capture's unread rest repeated it

**Found by** a model tester, in code of [UT7](ut7-ring-without-a-known-end.md)'s fix.

**Symptom.** 41,412 of 99,000 packets were delivered twice.

**Cause.** The rest was published block by block, but the ledger changed only after the last.

**Fix.** After each block, the file's tail names the position and the times that the rest has reached.

**Test.** `test_tap_that_is_killed_within_an_unread_rest_repeats_nothing`.

**Not changed.** While such a rest waits for spool space, the tap lists and counts no other file.
