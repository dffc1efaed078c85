# XS5: a directory that 0.2.0 had sent exited 11 for a pipe's loss

**Found by** a model tester. It is what remains of [VT2](../tap/vt2-pipe-and-directory-share-a-position.md).

**Symptom.** After the upgrade, a pipe of the directory's name was aborted with an unprocessed chunk. Each run of the wholly delivered directory then reported a loss.

**Cause.** 0.2.0 recorded no last generation, so the tap took the name's latest for the directory's.

**Fix.** Without that record, an intact generation that ends at the ledger's checksum shows that the latest is another input's.

**Tests.** `test_aborted_pipe_is_no_loss_of_a_released_directory`. Its pipe now ends instead of being killed, because the next run [reports a killed pipe's loss](../tap/xs2-killed-pipe-before-a-recovery.md).
`test_released_directory_reports_an_abort_of_its_own_generation` checks that a real loss is still reported.

**Open.** If the directory's generation has expired, the latest is still taken for it. No fix was attempted. `test_aborted_file_is_no_loss_of_an_expired_released_directory` is expected to fail.
