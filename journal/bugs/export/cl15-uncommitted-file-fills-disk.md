# CL15: an uncommitted file prevents every restart

**Found by.** A model tester.

**Symptom.** Each start exited with "cannot write state.new".

**Cause.** Recovery wrote the state before it deleted uncommitted files.

**Fix.** It deletes and truncates first.

**Test.** `DirectoryTargetTest.DeletesUncommittedBatchesBeforeItNeedsSpace`.
