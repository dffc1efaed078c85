# VT3: the manual's remedy for a stall aborted another generation

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** After a restore, generation 0 stalled while its live tap continued in generation 1. `stream abort NAME` ended generation 1, and the stall remained.

**Cause.** `status` named only the stream, and the command's default is the latest generation.

**Fix.** `status` names the generation, and the manual says to pass it with `--generation`.

**Test.** `test_status_names_the_generation_of_a_stalled_stream`.
