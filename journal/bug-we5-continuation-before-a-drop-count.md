# WE5: `send` repeated a file that Python had completed after a killed pipe

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** 19,900 of 20,000 packets were sent again, with exit status 0.

**Cause.** The pipe's spool first sent its one dropped packet as generation 2, which ends where generation 0 does. Python's generation 1 was a candidate only while no later one had matched.

**Fix.** A continuation may be any unmatched generation after the first that ends at its start.

**Test.** `test_rerun_finds_a_python_continuation_before_a_drop_count`.

**Open.** The tester's random reruns by both clients repeat packets in the same 9 of 500 scenarios before and after this fix. In the one that was traced, a pipe ends within a Python continuation of under 4,096 bytes, which has no
checksum before its end. No fix was attempted. `test_input_that_ends_within_a_short_python_continuation` is expected to fail.
