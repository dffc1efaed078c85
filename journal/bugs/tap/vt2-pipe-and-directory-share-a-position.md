# VT2: an abort of a pipe's generation failed a directory of the same name

**Found by** a model tester. 0.2.0 does not have it.

**Symptom.** Each run of a wholly delivered directory exited 11 for lost data, until the directory had a new file. A pipe's later generation also hid a real loss of the directory's.

**Cause.** The spools of the directory and of the pipe shared one `last-*` file, so the directory's position was compared with the pipe's generation.

**Fix.** Other live input has a file of its own, `last-pipe-*`.

**Tests.** `test_abort_of_a_pipe_of_the_same_name_is_no_loss`, `test_pipe_of_the_same_name_hides_no_loss_of_a_directory`.
