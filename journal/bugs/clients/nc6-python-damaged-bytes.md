# NC6: Python's reader delivers damaged bytes

**Found by.** A model tester.

**Symptom.** A byte that changed on a link without TLS reached the application.

**Cause.** The client turned frame checksums off, because the standard library has no CRC-32C.

**Fix.** It computes them without TLS. A loop over bytes is too slow, so it folds the frame as one integer, at about 120
MB/s. That needed no change of the protocol.

**Test.** `test_reader_repeats_a_result_that_the_network_has_damaged`.
