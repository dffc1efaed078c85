# A full spool discarded uploads

Found by a model tester. `--listen --follow` closed a sequential sender's connections unread.

**Cause.** It accepted while it did not read, up to its limit.

**Fix.** Connections stay in the listener's backlog while the spool is full or the limit is reached.

**Cost.** None.

**Test.** `test_uploads_wait_while_the_spool_is_full` in tests/system/test_tap_connections.py.
