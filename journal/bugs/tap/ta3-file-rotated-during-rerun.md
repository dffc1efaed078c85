# A file that was rotated during its rerun was skipped

Found by a model tester. Neither the old file's rest nor the new file was sent, with exit status 0.

**Cause.** The path was opened again after the comparison, and the old offset applied to it.

**Fix.** The descriptor stays open. Each read checks that the content is still there, and the checksum at the resume offset
is compared again. With more than 16 inputs the file is reopened, and must be the same inode.

**Cost.** Two reads of 4 KiB for each of 64 KiB.

**Test.** `test_file_rotated_during_its_comparison` in tests/system/test_tap_identity.py.
