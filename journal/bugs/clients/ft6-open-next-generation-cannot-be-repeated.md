# FT6: Python's `open_next_generation` cannot be repeated after a timeout

**Found by.** A model tester.

**Symptom.** After an outage, the repeated call raised "generation 2 does not follow generation 0". A `send_chunk` in its place never returned.

**Cause.** Each call incremented the generation, whether the previous one had opened it or not. `send_chunk` opened the requested generation,
and then waited in a loop for the position of the old one.

**Fix.** The generation is incremented only if it was opened. Until then `send_chunk` raises `Error`. The C++ `Tap` has neither mistake,
because every call after a failure throws.

**Cost.** A tap that other taps have passed by two generations is refused at every repeat; before, enough repeats reached the latest generation.

**Tests.** `test_failed_open_of_the_next_generation_can_be_repeated` fails without the fix, and
`test_chunk_after_a_failed_open_of_the_next_generation_is_refused` hangs.
