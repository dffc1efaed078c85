# A power loss repeated a directory's files

Found by a model tester. Accepted packets were sent again or counted as dropped.

**Cause.** The released position was older than the deleted segments, and the gap's start had no counter.

**Fix.** Content checksums replace the counter, and a match inside a gap no longer ends the comparison.

**Cost.** None.

**Test.** `test_directory_whose_released_position_is_old_after_a_power_loss` in tests/system/test_tap_spool.py.
