# An unwritable `last-*` file hid a loss

**Found by** a model tester, as a lead. It was reproduced with a regular file in place of `hints-v1`; a full file system or another user's file fails the same write.

**Symptom.** A running pipe lost an accepted packet in `cluster recover`, and exited 0. So did the tap after a killed one.

**Cause.** Failed writes of hints are ignored. Since [WO2](../storage/wo2-returning-disks-are-no-loss.md)'s fix, the last generation is the only evidence of a generation that a recovery has removed.

**Fix.** A record that cannot be written stays in memory, and the tap says so. Without a record, a killed pipe's spool that has an acceptance is a loss if the name has no bytes.

**Cost.** That report is false if the generation has only expired.

**Open.** A directory's later run cannot tell a missing record from a ledger of 0.2.0, whose generations usually have expired, so the same rule would fail each of its runs.
The record would have to be in the ledger; that change of format was not attempted. `test_loss_of_a_directory_without_its_last_generation` is expected to fail; its control is
`test_directory_reports_that_a_recovery_has_lost_its_files`. By reading, a killed pipe's loss also stays hidden if an outdated record remains readable, or if the record is missing and
the name has other bytes, as after a restore.

**Tests.** `test_unwritable_last_generation_hides_no_loss_of_a_pipe`, and the control `test_unwritable_last_generation_is_no_loss`.
