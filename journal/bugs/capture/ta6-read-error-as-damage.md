# A read error was taken for content

Found by a model tester. After one EIO a directory's file was never sent, and a short read gave exit status 0.

**Cause.** An error counted as damage, and a short read as an overwrite.

**Fix.** `ContentReader` continues short reads and throws `FileReadError`. The file stays unsent, the run fails, and a
regular file's generation stays open. `read_file` had the same mistake. Records in which version 0.2.0 stored an error are
read again.

**Cost.** Newer files overtake the unreadable one, which exit status 1 reports.

**Test.** `test_read_error_fails_the_run_and_the_rerun_sends_the_rest` in tests/system/test_tap_identity.py.
