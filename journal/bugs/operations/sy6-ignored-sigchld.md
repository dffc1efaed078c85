# An ignored SIGCHLD hid the crash of a child process

**Found by:** A model tester.

**Symptom:** A poison chunk was never quarantined.

**Cause:** With that inherited disposition, the kernel discards the exit status.

**Fix:** The node restores the default before it starts a child. The same tester read that systemd's default `OOMPolicy`
stops the node when a child is killed for memory; the unit now sets `continue`, which no test runs.

**Cost:** None.

**Test:** `test_quarantine_works_in_nodes_that_inherit_an_ignored_sigchld`.
