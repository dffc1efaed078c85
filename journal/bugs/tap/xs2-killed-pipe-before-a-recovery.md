# XS2: no tap reported a pipe's loss if it was killed before the recovery

**Found by** a model tester.

**Symptom.** Since [WO2](../storage/wo2-returning-disks-are-no-loss.md)'s fix, the first tap said only that it was waiting. The next one exited 0, as it did before.
The same held after a `stream abort` that discarded the killed tap's chunks.

**Cause.** The next tap deleted a spool without fragments before any sender had compared its position with the cluster.

**Fix.** The waiting notice says that accepted data is lost unless a copy returns. A killed tap's empty spool, from which the cluster has accepted packets, stays until
a query has compared its position, as for a directory without a new file. A loss is printed at once. It sets the exit status only at the end, and not if the input has the
killed one's checksum at that position: such a rerun sends the lost part, or reports it itself. Reporting at once would have failed reruns that deliver everything.

**Cost.** One query after a killed tap. As for a directory, a recovery also gives one exit status 11 if the sink had all the results.

**Limits.** A spool of 0.2.0 does not record an acceptance, and is deleted as before. A followed directory reports the loss only at its next file or its end.

**Tests.** `test_loss_of_a_killed_pipe_is_reported_once` replaces the expected failure. `test_rerun_delivers_the_loss_of_a_killed_pipe` and
`test_killed_pipe_whose_input_is_intact_is_no_loss` pass with and without the fix.
