# ST3: one full disk at a restart stopped a third of the partitions

**Found by** a model tester. After a crash of all nodes with one full file system, 23 of 64 partitions stayed
unreadable.

**Cause.** The winner of a comparison is the only complete holder, and reported its follower as synchronized only after
its own first write. A restorer had the same fault: after a failed write its position was never durable, so it counted
as silent, and the comparison waited.

**Fix.** A shard with a disk error reports both without its write. The follower then takes over; `min_copy_epoch` does
not rise, because only one disk has the epoch. The comparison prefers a working disk as winner and as restorer.

**Cost.** None measured.

**Tests.** `FullDiskTest`.
