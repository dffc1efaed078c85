# A start needed more memory than the running node

**Found by** a model tester, as a lead from the code. A unit test confirmed it: 46 MB for a log with two live entries
and 200,000 released ones.

**Cause.** Recovery kept every entry record until the scan had ended.

**Fix.** It applies a release once the log shows its commit. After any damage it waits for the end as before, because a
lost drop record could make an uncommitted release look committed.

**Cost.** None measured.

**Test.** `LogStoreTest.RecoveryDoesNotKeepReleasedEntriesInMemory`.
