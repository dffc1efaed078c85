# UL4: with full tombstone space, Python's `send_file` waited for days

**Found by** a model tester, as a regression of the busy replies for live taps.

**Cause.** Only a tap that sets `is_stored_input` is refused, and the Python client never did.

**Fix.** `send_file` sets it. A `Tap` still waits, because its input may be live.

**Test.** `test_only_send_file_declares_stored_input`.
