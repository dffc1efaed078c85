# EC3: two old disks, or one beside a damaged tail, lose entries silently

**Found by** a model's review of the restore ([copy safety](copy-safety.md)). Both cases exceed the failure budget.

**Fixed part.** A third copy with later committed entries used to be overwritten or dropped if it returned after the
comparison. It is now kept and reported, within the limit that [OP1](bug-op1-copy-dropped-on-map.md) names.

**Failed attempt.** Counting every restarted holder as one that may have acknowledged a damaged tail declares the loss.
It also loses partitions within the budget, where a power loss leaves the same two disks. Four tests failed, among them
`DamagedEntryThatARestartedBackupNeverGotIsNoLoss`.

**Why the rest has no fix.** Two old disks are byte for byte the disks of a cluster that lost power at that moment. Only
a third durable record of each commit could tell them apart. That is a third holder, or the controller on the data path,
which I12 forbids.

**Test.** `KnownIssue.TwoOldDisksAreDeclaredALoss`.
