# RO3: one node that missed a restore made healthy partitions lost

**Found by** a model tester, as a regression of [OP1](../storage/op1-copy-dropped-on-map.md). A node with its own disk joined a
cluster that had been restored from a backup. Half of the partitions were lost, and `cluster recover` then discarded 15
of 20 accepted queries.

**Cause.** Any copy with later committed entries made its partition lost. The recovery takes the latest copy as its base,
but the holders had used the same indexes for other entries.

**Fix.** Beside two complete holders, such a copy is marked as diverged. It is kept, does not follow, and is not offered
after a restart of the holders. Its node reports it as a disk error, so `status` names it and the node gets no
partitions. A comparison also ignores an unlisted copy that is later than two complete, current holders. Dropping the
copy, as 0.2.0 did, was rejected: it may be the last one of its entries.

**Limits.** If both holders have no live entry, and the map's epoch has reached the copy's, the partition is still
declared lost: two emptied disks look the same. That recovery discards nothing.
The mark lasts as long as the process. The copy's entries are not merged with those of the holders.

[Branches](rz3-abandoned-branch.md) have since replaced the rule for comparisons, and removed the first two limits.

**Cost.** The operator has to empty that node's data directory.

**Test.** `DivergedCopyTest`.
