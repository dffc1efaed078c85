# ZT1: an unsent file was taken for the renamed file of a 0.1.0 cursor, and lost silently

**Found by** a model tester. It was a regression of [YO4's fix](yo4-changed-file-of-a-released-cursor.md), and is in no release.

**Symptom.** Version 0.1.0 had sent `dump.pcap`, and the unsent `dump.pcap.1` had the same modification time. After `gzip *`, or a removal of the first and a `chmod` of the second, the second was never sent. The exit status was 0.

**Cause.** Any changed file with the cursor's time, and its name with a suffix after a dot, counted as the cursor's. The first in the order of names won.

**Fix.** Only the suffixes `.gz` and `.zst` count. Excluding only digits, or requiring a single candidate, was rejected: after a removal and a `chmod`, an unsent `part0.pcap` has the same evidence as a renamed `part0`.

**Cost, and open.** A cursor's file that was renamed otherwise is repeated, as before YO4's fix. The cursor has no content or inode to identify it by.

**Tests.** Three of the four cases of `test_unsent_file_is_not_taken_for_that_of_a_released_cursor` failed before. The plain rename of `test_renamed_file_of_a_released_cursor_is_not_repeated` is now expected to fail;
its compressed case is its control, as `test_compressed_file_of_a_released_cursor_is_not_repeated`.
