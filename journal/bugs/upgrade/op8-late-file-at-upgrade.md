# A file that arrived during an upgrade counted as sent

Found by a model tester. A file with an old modification time was never sent after the upgrade from 0.1.0.

**Cause.** Every file before the old cursor was recorded as sent.

**Fix.** One whose change time is after the cursor's write is withheld, and every run names it and fails until it is touched
or removed. Sending it was rejected: `gzip` and `chmod` of a sent file give the same times, and version 0.1.0 stored no
content.

**Cost.** The user must decide for each such file.

**Test.** `test_file_that_arrives_behind_a_released_cursor_is_named` in tests/system/test_tap_identity.py.
