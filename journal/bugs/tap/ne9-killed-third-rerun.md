# A killed rerun's spool repeated packets

Found by a model tester. Up to one read of a growing pipe was delivered twice.

**Cause.** A later generation's end was found only by way of the first one's, which the spool had released.

**Fix.** The host's hint has each generation's offset in its input.

**Cost.** None.

**Test.** `test_killed_rerun_finds_the_end_of_a_later_generation` in tests/system/test_tap_spool.py.
