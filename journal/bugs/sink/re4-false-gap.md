# RE4: `results --follow --stream` reports a false gap

**Found by.** A model tester.

**Symptom.** It exited 11 after a change of the sink primary.

**Cause.** The fix of EE5 expected sequence 0 of the first result, although earlier ones had expired before the read.

**Fix.** After such a deletion, the first result may have any sequence; the deletion is still noted on stderr.

**Test.** `GapDetector.FirstResultHasAKnownSequenceOnlyWithoutAnEarlierDeletion`.
