# RL2: `start_next_generation` returns another tap's generation

**Found by.** A model tester.

**Symptom.** The example program exited 0 without sending its capture.

**Cause.** Ingress resumes a requested generation that another tap has created, and the library did not check the position.

**Fix.** It continues until a generation is empty.

**Test.** `test_next_generation_is_not_that_of_another_tap`.
