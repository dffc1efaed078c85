# SP16, CL22: retention counts from storing

**Found by.** A model tester.

**Symptom.** A result that was committed late was deleted at once.

**Cause.** The trim compared the storage time.

**Fix.** The primary records when all consumers had committed, by the monotonic clock. A new primary starts that time again,
which only keeps results longer.

**Test.** `SpaceTest.RetentionStartsAtTheCommit`.
