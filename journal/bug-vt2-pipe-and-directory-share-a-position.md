# VT2: an abort of a pipe's generation fails a directory of the same name (open)

**Found by** a model tester. 0.2.0 does not have it.

**Symptom.** Each run of a wholly delivered directory exits 11 for lost data, until the directory has a new file.

**Cause.** The spools of the directory and of the pipe share one `last-*` file, so the directory's position is compared with the pipe's generation.

**Attempts.** None. One such file for each kind of spool should fix it.

**Test.** `test_abort_of_a_pipe_of_the_same_name_is_no_loss`, expected to fail.
