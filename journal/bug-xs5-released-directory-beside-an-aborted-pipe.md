# XS5: a directory that 0.2.0 had sent exited 11 for a pipe's loss

**Found by** a model tester. It is what remains of [VT2](bug-vt2-pipe-and-directory-share-a-position.md).

**Symptom.** After the upgrade, a pipe of the directory's name was aborted with an unprocessed chunk. Each run of the wholly delivered directory then reported a loss.

**Cause** (by reading). 0.2.0 recorded no last generation, so the tap takes the name's latest for the directory's.

**Open.** No fix was attempted. `test_aborted_pipe_is_no_loss_of_a_released_directory` is expected to fail.
