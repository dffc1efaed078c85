# WE5: `send` repeated a file that Python had completed after a killed pipe

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** 19,900 of 20,000 packets were sent again, with exit status 0.

**Cause.** The pipe's spool first sent its one dropped packet as generation 2, which ends where generation 0 does. Python's generation 1 was a candidate only while no later one had matched.

**Fix.** A continuation may be any unmatched generation after the first that ends at its start.

**Test.** `test_rerun_finds_a_python_continuation_before_a_drop_count`.
