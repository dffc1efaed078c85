# WE5: `send` repeated a file that Python had completed after a killed pipe

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** 19,900 of 20,000 packets were sent again, with exit status 0.

**Cause.** The pipe's spool first sent its one dropped packet as generation 2, which ends where generation 0 does. Python's generation 1 was a candidate only while no later one had matched.

**Fix.** A continuation may be any unmatched generation after the first that ends at its start.

**Test.** `test_rerun_finds_a_python_continuation_before_a_drop_count`.

**Three more causes.** The tester's random reruns by both clients still repeated packets in 15 of 1,000 scenarios, and now do in none.

- An input ended within a Python continuation of under 4,096 bytes, whose head cannot be compared. Python reports that generation's first packet, so the tap now compares it with the packet after the match, and treats
  the input as any shorter one (`test_input_that_ends_within_a_short_python_continuation`). That alone left 2 of the first 500, from 9.
- A killed tap's spool that had released its start was not compared with Python's continuations, although those need only the preamble (`test_spool_without_its_start_finds_a_python_continuation`).
- A generation that ends within a record is compared after a later one with only a drop count, so a continuation between the two was no candidate (`test_rerun_after_two_killed_pipes_and_a_python_continuation`).
