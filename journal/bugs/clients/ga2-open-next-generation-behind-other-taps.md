# GA2: Python's `open_next_generation` never succeeds two generations behind

**Found by.** A model tester. It is a regression of [FT6](ft6-open-next-generation-cannot-be-repeated.md).

**Symptom.** After other taps had sent generations 1 and 2, every call of generation 0's tap raised "another tap has opened generation 2".

**Cause.** A repeated call requested the same generation, also after this permanent refusal.

**Fix.** After a refusal with the cause `kSuperseded`, the call requests the latest generation, and continues as it does if another tap has created the next one.
`send_file` then compares its file again. Other refusals and timeouts are unchanged. It costs nothing.

**Test.** `test_next_generation_follows_those_of_other_taps` fails without the fix.
