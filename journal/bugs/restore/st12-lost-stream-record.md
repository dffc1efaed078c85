# ST12: a recovery hides the results of a stream whose record is lost

**Found by.** A model tester.

**Symptom.** 22 intact results were unreadable.

**Cause.** Only that record had the stream's identity.

**Fix.** Each result entry has it too, which costs 12 bytes and the two names, on disk and in memory. Results of earlier
releases lack it.

**Test.** `MissingResultsTest.ResultsOutlastTheLossOfTheirStreamsEntry`.
