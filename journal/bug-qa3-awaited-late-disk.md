# QA3: a partition that waited for a node continued from that node's later disk

**Found by** a model tester. One sink was off while all other directories were restored. Its partitions waited for it, and ingress accepted 72
chunks meanwhile. The sink then won with the results of the abandoned run, and 50 of those chunks never got a result. `status` was 0.

**Cause.** A waiting partition has not begun a [branch](bug-rz3-abandoned-branch.md). The later copy was a descendant of the map's branch, which
was allowed because a restored etcd can be older than the logs. RZ3's tests swapped the disk in only after every partition had started.

**Fix.** A commit needs two holders. So a later branch that only one copy has, beside a complete holder on the map's branch, has nothing that
this map has promised. That copy is abandoned. A branch that two copies have still continues.

**Limit.** After a snapshot of running nodes, the later disk has no other branch. It is then the same input as a current disk beside an old one,
where it must win. The manual says to start such a node empty. `BranchKnownIssue` is expected to fail.

**Cost.** If etcd and every saved map lose a start from disks, and one holder returns with an old disk too, the current copy is reported as diverged.

**Tests.** `AwaitedLateDiskTest`, `BranchTest.BranchThatTwoDisksHaveContinuesUnderAnOlderMap`.
