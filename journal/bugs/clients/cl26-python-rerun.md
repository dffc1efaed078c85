# CL26, and EE10 for Python: `send_file` repeats input

**Found by.** A model tester.

**Symptom.** A rerun after `stream close`, or of an earlier file, sent it again. A Python tap displaced a running one.

**Cause.** It compared only the latest generation, and did not open exclusively.

**Fix.** It compares the list of generations as `send` does, continues after the last whole record, and waits for a running
tap.

**Test.** `test_send_file_sends_only_what_the_generations_lack`, `test_tap_displaces_no_running_tap`.
