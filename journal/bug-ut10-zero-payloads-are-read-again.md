# UT10: a growing capture with payloads of zeros is read again at every write (open)

**Found by** a model tester, as a cost of the fix of [RD2](bug-rd2-stepwise-preallocation.md).

**Symptom.** Five writes to a file of 512 MB read 10 GB, and each packet waited 1 s. No packet is wrong.

**Cause.** An incomplete packet's final zeros may be a preallocation, so the reader is replaced, and the new one starts at the file's start.

**Not fixed.** A reader would have to return to its last whole record, which its filter cannot. Undoing RD2 would send wrong payloads.

**Test.** `test_growing_file_of_zero_payloads_is_read_once`, expected to fail.
