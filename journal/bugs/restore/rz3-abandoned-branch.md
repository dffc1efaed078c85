# RZ3: a disk that missed a restore replaced the chunks accepted after it

**Found by** a model tester, as a regression of [RO3](ro3-diverged-copy.md). The cluster was restored from a backup, one node
kept its later disk, new chunks were accepted, and all nodes restarted. Partitions were declared lost, and `cluster recover` discarded
21 of 40 new chunks.

**Cause.** Nothing durable said that the two copies were of different histories. Both had used the same indexes and epochs, and every
rule compared those as numbers. RO3's mark was in memory, and needed two complete holders, which a restart does not leave. Scripted
tests then showed three more faults of the same cause:

- The later disk won the comparison without any report if it was a listed holder and had the higher epoch.
- As a follower it kept an entry of its own in place of the primary's, because index and epoch were equal.
- It was dropped once the holders' indexes had passed its own, also as the third copy beside two old disks ([EC3](../storage/ec3-old-disks.md)).

**Fix.** A log can fork only where it starts from disks. The controller gives each such start a branch identifier, and every copy stores
the path to its branch. One function, `find_abandoned_fork`, compares two paths. The comparison, the restore, the follower and the drop all
use it. It replaces the rule for unlisted copies that are later than two holders, and the claims about keys.

| Rejected, by counterexample | Why |
| --- | --- |
| Store RO3's mark on the disk | A disk that first appears at a restart has no mark. |
| Epochs or ingress indexes from the clock | The restored cluster then wins, but the other copy looks merely old, and fills gaps with its own entries. |
| Name each epoch by its map version | A restore of etcd abandons maps whose entries are valid, and a snapshot of a running cluster forks within one epoch. |
| The path in the map, and one identifier in the copy | A map that is older than the logs would take all copies for abandoned. |
| Omit branches without entries from the path | After a restore of etcd, a stale copy of the omitted branch would outrank the later ones. |
| Trust any copy that has the map's branch | The same, if only its first primary ever had that branch. A branch counts once two holders have had it. |

A path is bounded, so a series of restarts without a second holder could have pushed the last replicated branch out of it. Such a branch
therefore continues instead of forking.

**Limits.** An abandoned copy that the holders' bounded path no longer reaches is dropped as obsolete. Which *map* continues still depends
on the clock: the first version of the system test restored its backup within the second of the abandoned run's last election, and the
abandoned map won. Data of 0.2.0 is all on the root branch.

**Cost.** 16 bytes per branch in each partition record, manifest and reported position; 8 bytes per partition in the map. A copy that is later
than two old disks and returns after their comparison is only reported. Before, it could make the partition lost, and a recovery merged it.

**Tests.** `AbandonedBranchTest` and `BranchTest` (39 failed before), `test_abandoned_branch.py` (both failed), `AbsentNodeTest`.
`DivergedCopySurvivesARestartOfItsNode`, `DivergedCopyLeavesAnEmptyPartitionActive` and `LaterThirdCopyIsKept…` pass now. They write their
maps themselves, so each now begins a branch where the controller would. Without that, the second had the input of
`ContradictedMapTest.UnlistedCopyReportsTheLoss`, which expects the opposite.
