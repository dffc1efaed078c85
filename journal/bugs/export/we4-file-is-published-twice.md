# WE4: after a power loss, `export` published its last file twice

**Found by** a model tester, on ext4 without a journal.

**Symptom.** The file had both its hidden and its public name. The next run called it another program's, or published it again once a collector had moved it.

**Cause.** The rename crosses directories, and only the destination was synchronized.

**Fix.** The hidden directory is synchronized too. If power fails between the two calls, the next run finds one file under both names, and removes the hidden one.

**Rejected.** Taking a link count of 2 for a publication: a backup by hard links would make an unpublished batch look published, and lose it.

**Limit.** If that file is moved away between such a power loss and the next run, the directory equals one whose batch was never published. Only a journal makes the rename atomic; the manual says so.

**Cost.** One more `fsync` per file.

**Test.** `DirectoryTargetTest.BatchWithBothNamesAfterAPowerLossIsPublishedOnce`.
