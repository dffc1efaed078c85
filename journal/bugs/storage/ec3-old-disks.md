# EC3: two old disks, or one beside a damaged tail, lose entries silently

**Found by** a model's review of the restore ([copy safety](../../copy-safety.md)). Both cases exceed the failure budget.

**Fixed part.** A third copy with later committed entries used to be overwritten or dropped if it returned after the
comparison. It is now kept and reported, by its [branch](../restore/rz3-abandoned-branch.md).

The map exposed only disks of an earlier epoch, so snapshots of two running holders passed, however old they were. A busy primary's
heartbeat now has its committed index. The leader keeps it in memory, and stores it in the map when the partition loses its last
complete holder. Copies that end below it are lost, and continue if the real disks return. It costs 8 bytes per busy partition in a
heartbeat and per partition in the map, and no map version. Storing it periodically was rejected: every busy partition would be sent
to every node and client each time, and a window would remain.

**Failed attempt.** Counting every restarted holder as one that may have acknowledged a damaged tail declares the loss.
It also loses partitions within the budget, where a power loss leaves the same two disks. Four tests failed, among them
`DamagedEntryThatARestartedBackupNeverGotIsNoLoss`.

**Why the rest has no fix.** What remains are the commits since the last heartbeat, and disks that are replaced while the leader stops too.
Take two runs that are equal up to a time t:

- In A, both holders lose power at t and restart with their disks.
- In B, they first commit one more entry, before their next heartbeat. They then lose power, and restart with snapshots from t.

Only the two holders have written or heard of that entry, because a commit must not wait for a controller (I12) and P1 asks for two nodes. So every
disk, etcd and every other node's memory are equal in A and B, and so is whatever the cluster does next. P1 and P3 demand that A continues by itself. So B
continues too. A third durable record of each commit would only move the same argument to three old disks.

Whoever has seen the entry does report it later: a running tap fails, a sink that is ahead makes ingress [abort the stream](../restore/so3-sink-ahead-of-ingress.md),
a checkpoint that is ahead of the sink stops it, and a reader's cursor gets a [notice](../restore/op6-restore-reuses-cursors.md).

**Tests.** `OldDisksTest`, `PartitionRepairTest.DisksThatEndBelowAReportedCommit…`; open:
`KnownIssue.TwoOldDisksAreDeclaredALoss`.
