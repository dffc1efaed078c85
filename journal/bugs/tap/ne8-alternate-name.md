# A change of name repeated a rerun

Found by a model tester. After one conflict, input that `NAME` had went to `NAME@HOSTNAME` again, even with `--stream NAME`.

**Cause.** Only the alternate name was compared, and it applied to every live input.

**Fix.** The tap first compares with the name that it does not send to, through a query that opens nothing.

**Cost.** An appended protocol field, and a round trip.

**Test.** `test_rerun_that_changes_its_name_repeats_nothing` in tests/system/test_tap_identity.py.
