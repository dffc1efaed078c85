# One link ended a followed directory

Found by a model tester. A link that gave ENOTDIR ended the input.

**Cause.** The listing threw for one entry.

**Fix.** Such a link is ignored, or fails only its own reads. A followed directory also outlasts its own absence, and a
locked spool fails only its own input.

**Cost.** None.

**Test.** `test_followed_directory_outlasts_a_read_error_and_its_own_absence`, `test_locked_spool_fails_only_its_own_input`
in tests/system/test_tap_identity.py.
