# RO2: after a restore of ingress, line keys repeat

**Found by.** A model tester.

**Symptom.** Different events had one generation, sequence and index.

**Cause.** Ingress cannot tell a restore from a restart.

**Fix.** None yet. Generations would have to depend on the clock after every start from disks, or an operator would have to
declare the restore.

**Test.** `test_restore_repeats_no_line_key`, which is expected to fail.
