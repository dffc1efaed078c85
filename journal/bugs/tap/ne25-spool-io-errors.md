# An I/O error deleted intact spool data

Found by a model tester. A failed read dropped the whole backlog, and a failed write deleted unpublished packets.

**Cause.** Read errors counted as damage, and a failed writer published nothing.

**Fix.** A running tap retries the read, and any other fails and keeps the spool. The writer's end publishes its fragments,
and a gap for the failed one.

**Cost.** A permanently unreadable segment blocks its stream until the user deletes it.

**Test.** `test_running_tap_retries_a_failed_read`, `test_failed_write_keeps_the_unpublished_packets` in
tests/system/test_tap_spool.py.
