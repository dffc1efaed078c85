# YE1: a signal to a revoked tap with a full spool discarded its backlog

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** Some taps exited 77 without what waited in their connection or in the interface's kernel buffer, and without the kernel's drop count.

**Cause.** After a signal, the wait for a credential ended as soon as any spool was full. That was meant for a directory, which then waits for space without end. Other input goes beyond the spool's limit,
but its spool counts as full until its next fragment. A full directory also ended the other inputs of its `send`.

**Fix.** The wait lasts while any input can continue. After a signal, a directory cannot if its spool is full, and other input only if its file system is.

**Limit.** With a full file system the backlog has nowhere to go. The tap exits as before, and the next one says that the input was not ended.

**Cost.** Such a tap exits after the signal's grace period of 1 s, like any other.

**Tests.** `test_revoked_tap_with_a_full_spool_ends_its_input[0]` and `test_full_directory_spool_does_not_interrupt_a_revoked_pipe` failed without the fix.
The case with a backlog depends on the phase of the poll, and passed. A first version paused six taps across the signal to force that phase, and passed too.
`test_signal_ends_a_revoked_tap_whose_file_system_is_full` guards against a hang. The tester's script passes, also for interfaces.
