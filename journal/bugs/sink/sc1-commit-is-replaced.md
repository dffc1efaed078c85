# SC1: a confirmed commit was lost at the next change of the sink primary

**Found by** a model tester. A consumer was killed with its commit of result 9 in flight. Its successor committed 2, and then 9. After a restart of the primary, results 3 to 9 came again.

**Cause.** Each link compared its cursor only with the committed one. So the entry for 2 followed and released that for 9. Memory kept the maximum, and confirmed the second 9 without an entry.

**Fix.** The partition knows each consumer's uncommitted cursor, and never appends a lower one.

**Test.** `LowerCursorOfAnotherLinkReplacesNoCommit`.
