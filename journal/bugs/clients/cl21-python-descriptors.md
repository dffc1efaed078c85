# CL21: Python's reader fails above 1,024 descriptors

**Found by.** A model tester.

**Symptom.** ValueError from `select`.

**Cause.** That call's limit.

**Fix.** It uses `poll`.

**Test.** `test_reader_needs_neither_low_descriptors_nor_fast_handshakes`.
