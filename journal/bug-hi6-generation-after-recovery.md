# A recovery let a name use generation 0 again

**Found by:** A model tester.

**Symptom:** After the loss of both ingress copies, a live tap's new events had the line keys of its old ones.

**Cause:** Ingress numbered every unknown name 0.

**Fix:** A partition with history N creates no generation below N times 1,000,000. A repeated request of the creating
tap opens the generation that it got.

**Other attempts and limits:** Rejected: asking the tap or the sink, because both forget too.

**Cost:** Generations are not consecutive across a recovery.

**Test:** `test_stream_that_ingress_has_lost_ends_with_an_error_and_keeps_its_generation`.
