# A crash loses live input that is not counted exactly (open)

Collected by a model from the earlier journal and manual. Packets in a pipe or the page cache were lost, and counted as none
or one.

**Cause.** A pipe, a connection and an interface have no acknowledgment.

**Fix.** One cause of a longer window is fixed: a failed `fdatasync` ended all later ones. See also
journal/bugs/tap/ne3-ne18-spool-behind-cluster.md.

**Proof that no exact count exists.** A write to a pipe completes without any step of its reader. So take a moment after the tap's last
instruction, and let the writer write 10 packets in history A and 11 in B. The tap is then killed and the writer exits, and the kernel frees the
pipe. Nothing that the product has written differs, so the next tap reports one number for both. A second process that keeps the pipe open only
moves the argument to the failure of both, as by a power loss or the kill of their control group; it would also keep the writer from noticing the crash.
A protocol with acknowledgments is needed, and a followed directory is one: its files stay until the tap has read them.

**Cost.** None.

**Test.** `test_spool_is_synchronized_again_after_a_failure` in tests/system/test_tap_identity.py;
`test_packets_that_wait_in_a_pipe_at_a_crash_are_counted` in tests/system/test_known_issues_tap.py (expected to fail).
