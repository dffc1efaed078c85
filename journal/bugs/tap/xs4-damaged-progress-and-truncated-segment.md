# XS4: a spool with two faults lost packets uncounted, with exit status 0

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** A killed pipe's `progress` was zeroed and its last segment truncated. 100 packets were missing, and 26 were counted.

**Cause.** Only those two files tell where the spool ended, so no exact count exists. The tap counted one more packet, as if that were exact.

**Fix.** An interrupted spool without an intact `progress` gives a message and exit status 1.

**Cost.** The status is 1 even if the segments are whole.

**Test.** `test_truncated_spool_with_a_damaged_progress_file_fails`.
