# A small spool dropped a new pipe's first packets

Found by a model tester. They were counted as the start of a repetition.

**Cause.** The comparison saw only published fragments, and discarded them when the spool was full.

**Fix.** It sees all that fills the spool, and discards nothing unless a packet is known to be equal.

**Cost.** None.

**Test.** `test_full_spool_discards_no_unrelated_input` in tests/system/test_tap_spool.py.
