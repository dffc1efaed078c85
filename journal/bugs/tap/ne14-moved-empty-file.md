# A small file that was moved away was lost

Found by a model tester. A buffering writer's file was empty at one listing, and gone at the next.

**Cause.** Only files with packets stayed open.

**Fix.** Up to 64 files without a packet stay open too.

**Cost.** Those descriptors.

**Test.** `test_empty_file_that_is_flushed_and_moved_away_is_sent` in tests/system/test_tap_directory.py.
