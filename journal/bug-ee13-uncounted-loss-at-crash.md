# A crash loses live input that is not counted exactly (open)

Collected by a model from the earlier journal and manual. Packets in a pipe or the page cache were lost, and counted as none
or one.

**Cause.** A pipe, a connection and an interface have no acknowledgment.

**Fix.** None is possible: the kernel discards unread packets with their reader, and a read cannot be atomic with its
synchronization. One cause of a longer window is fixed: a failed `fdatasync` ended all later ones. See also
bug-ne3-ne18-spool-behind-cluster.md.

**Cost.** None.

**Test.** `test_spool_is_synchronized_again_after_a_failure` in tests/system/test_tap_identity.py;
`test_packets_that_wait_in_a_pipe_at_a_crash_are_counted` in tests/system/test_known_issues_tap.py (expected to fail).
