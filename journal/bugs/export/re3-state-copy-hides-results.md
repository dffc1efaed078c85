# RE3: a state directory that was moved aside makes an export skip results

**Found by.** A model tester.

**Symptom.** After a restore that kept `.eagerpipe-archive.old`, the results since the backup stayed missing.

**Cause.** The fix of CL5 took that directory for an earlier consumer's.

**Fix.** A state with this consumer's identifier, or without a valid name, is no predecessor. The command names each one that
it uses.

**Test.** `test_replaced_state_that_is_kept_hides_no_result`.
