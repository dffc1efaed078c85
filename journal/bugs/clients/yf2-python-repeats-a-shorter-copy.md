# YF2, and YF1 in Python: `send_file` repeated a shorter copy

**Found by** a model tester. 0.2.0 has both.

## YF2: the input ends in the first 4,096 bytes of a continuation

**Symptom.** After `send_file` of 500 packets and of 1,000, a copy with 540 delivered 40 packets again, without an error.

**Cause.** Without 4,096 bytes of a generation, only its first packet can be compared. Python compared that with the file's first packet, but a library's mapping describes the first
packet of the generation itself. [WE5's fix](../tap/we5-continuation-before-a-drop-count.md) had changed only `send`.

**Fix.** Such a mapping is compared from each start that a continuation can have, and the file is refused as any shorter one.

**Not reproduced.** The report also names a continuation by `send` of an input under 4,096 bytes. That was refused correctly before the fix, and in 448 directed histories of both clients after it.

**Tests.** `test_python_refuses_an_input_that_ends_in_the_head_of_a_continuation` failed for each continuation by Python.
`test_python_sends_an_input_that_differs_at_the_first_packet_of_a_continuation` shows that new input is still sent.

## YF1: the input ends within an aborted generation

**Symptom.** The whole input was delivered again as a new generation.

**Cause.** A generation with `has_lost_data` never made an input shorter. But its position is what it has delivered.

**Fix.** It counts like a closed one. That alone would refuse an input that fills the lost part before an aborted continuation, as Python already did before a closed one, unlike `send`.
So a generation whose mapping starts at or after the file's end no longer counts.

**Tests.** `test_python_refuses_a_shorter_copy_of_an_ended_generation[abort]` and `test_input_that_ends_before_a_generation_starts_is_sent[python-close]` failed.
In 400 of the tester's random histories, with more short inputs, no call of Python repeated or omitted a packet.

**Cost** of both: none.
