# QA3: a partition that waited for a node continued from that node's later disk

**Found by** a model tester. One sink was off while all other directories were restored. Its partitions waited for it, and ingress accepted 72
chunks meanwhile. The sink then won with the results of the abandoned run, and 50 of those chunks never got a result. `status` was 0.

**Cause.** A waiting partition has not begun a [branch](rz3-abandoned-branch.md). The later copy was a descendant of the map's branch, which
was allowed because a restored etcd can be older than the logs. RZ3's tests swapped the disk in only after every partition had started.

**Fix.** A commit needs two holders. So a later branch that only one copy has, beside a complete holder on the map's branch, has nothing that
this map has promised. That copy is abandoned. A branch that two copies have still continues.

**Why the rest has no fix.** After a snapshot of running nodes, the later disk has no other branch. Compare that restore with a power loss of the whole cluster, after which one
holder returns with an old disk and the other one late. The map does not change with a commit, so the map and both disks can be equal in the two cases. The second is within the failure budget, and
the late disk has the only copy of its last committed entries, so it must win. It therefore wins in the first too. The manual says to start such a node empty. `BranchKnownIssue` is expected to fail.

The later entries no longer hide new results, because ingress now [compares each restored stream](so3-sink-ahead-of-ingress.md) with the sink before it accepts a chunk. With the tester's
scenario from a snapshot and a late sink, the 10 streams that waited for it were aborted with an `error` event, and no accepted chunk lacked its result. With a late ingress node, none did either.

**Cost.** If etcd and every saved map lose a start from disks, and one holder returns with an old disk too, the current copy is reported as diverged.

**Tests.** `AwaitedLateDiskTest`, `BranchTest.BranchThatTwoDisksHaveContinuesUnderAnOlderMap`.
