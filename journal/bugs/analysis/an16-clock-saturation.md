# AN16: after five periods dated 1970, no flow times out

**Found by.** A model tester.

**Symptom.** Flows were reported only at the stream's end.

**Cause.** Each return to the present added 54 years to the timeout clock, which saturated at 292.

**Fix.** A jump adds at most the longest timeout. The clock's limit is higher, so that a stored stream with a saturated clock
recovers.

**Test.** `Flow.TimesOutAfterManyPeriodsDated1970`.
