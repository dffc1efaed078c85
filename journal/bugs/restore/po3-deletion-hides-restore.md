# PO3: another tenant's retention hid a restore

**Found by.** A model tester.

**Symptom.** `export` dropped 30 of an open stream's 40 new results, and reported nothing.

**Cause.** The sink took a cursor below any tenant's deletion for a valid one, and the reader's filter depended on the notice.

**Fix.** Only the reader's own deletions count, and the [filter](rz1-rz2-results-after-a-restore.md) no longer needs the notice. A
deletion by 0.1.0 now excuses only the cursors before it.

**Test.** `DeletionOfAnotherTenantHidesNoRestore`.
