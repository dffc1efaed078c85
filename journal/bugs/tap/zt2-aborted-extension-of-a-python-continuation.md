# ZT2: `send` repeated a Python continuation that it had extended before an abort

**Found by** a model tester. It was no regression.

**Symptom.** Python continued a file in generation 1, `send` extended that, and `stream abort` discarded the whole extension. A rerun of more than one chunk repeated generation 1: 500 deliveries for 400 packets.

**Cause.** The abort returns the position to Python's checksum, which covers only the generation's own bytes, but the mapping of `send` stays. `may_be_continuation` took a mapping as proof that the checksum is the whole input's, so the generation was excluded for its other head.

**Fix.** A generation that has lost data may be a continuation despite its mapping, unless that has another first packet than the input. A match still needs an equal checksum.

**Cost.** A pipe with that first packet and another head waits until it has 4,096 bytes after the match, or ends, as it does for any of Python's generations.

**Open.** A shorter copy that ends in the generation's first 4,096 bytes is still repeated. Only the generation's own first packet could show that, and the mapping of `send` has replaced it at ingress. Keeping both would change stored data, and was not tried.

**Tests.** `test_rerun_finds_a_python_continuation_whose_extension_was_aborted` failed before. It is also the control of `test_input_that_ends_in_the_head_of_an_aborted_continuation`, which is expected to fail.
