# timeout(1) killed the tap

Found by a model tester. 12 of 205 timed captures ended with their input unsent.

**Cause.** Its two signals passed for the user's repetition.

**Fix.** A repetition within 100 ms is ignored.

**Cost.** None.

**Test.** `test_two_signals_at_once_are_one_request` in tests/system/test_tap_identity.py.
