# XS2: no tap reported a pipe's loss if it was killed before the recovery

**Found by** a model tester.

**Symptom.** Since [WO2](bug-wo2-returning-disks-are-no-loss.md)'s fix, the first tap said only that it was waiting. The next one exits 0, as it did before.

**Fix.** The notice says that accepted data is lost unless a copy returns (`test_directory_fails_while_its_partition_is_lost`).

**Open.** The next tap deletes a spool without fragments before any sender has compared its position with the cluster. No fix was attempted.
`test_loss_of_a_killed_pipe_is_reported_after_the_recovery` is expected to fail. A followed directory reports the loss only at its next file or its end.
