# RE1: Python's `send_file` repeats what `send` has continued

**Found by.** A model tester.

**Symptom.** A file that `send` had extended was partly sent again.

**Cause.** `send` stores the checksum of the whole input in such a generation.

**Fix.** Python compares both forms.

**Test.** `test_send_file_recognizes_a_generation_that_the_command_has_continued`.
