# A record that was still being written counted as dropped

Found by a model tester. Each periodic `send DIRECTORY` beside a buffering writer counted a packet that the next run
delivered.

**Cause.** Only a followed directory's newest file was exempt.

**Fix.** An incomplete record counts when its file is gone, or is an hour old and has a successor in its series.

**Cost.** The count comes later. A second writer of the same series that pauses inside a record for an hour is still
miscounted by one.

**Test.** `test_records_that_two_writers_complete_later_are_not_dropped` in tests/system/test_tap_identity.py.
