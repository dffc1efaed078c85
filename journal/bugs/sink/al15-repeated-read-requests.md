# AL15: repeated ReadPartitions take unbounded sink memory

**Found by.** A model tester.

**Symptom.** One reader without credit took an empty sink to 567 MiB.

**Cause.** Each request appended a notice to a list that drains only with credit. The caught-up notices had the same mistake.

**Fix.** Both lists are sets.

**Test.** `ReaderMemoryTest.RepeatedRequestsOfAPausedReaderQueueOneNotice`.
