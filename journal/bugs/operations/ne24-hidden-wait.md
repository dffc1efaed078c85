# An active stream hid another's wait

Found by a model tester. Nothing was printed for a stream that waited for its name.

**Cause.** One activity counter served all streams.

**Fix.** Each sender has the time of its last progress.

**Cost.** None.

**Test.** `test_wait_is_reported_beside_an_active_stream` in tests/system/test_tap_identity.py.
