# Without a leader, a failed holder stalls its partitions

**Found by** a model that compared the documents with P3. It needs the loss of all controllers or of two etcd members, so it is beyond the
failure budget. **It is open, and no fix keeps P1 and P2.**

A partition has two holders. When one is silent, the other cannot tell a crash from a cut link. If each may choose a new backup by itself,
a cut link gives two primaries that both acknowledge different chunks under one sequence number. So a change of the holders needs a
majority of some fixed group. Letting the role's own nodes vote would be a second consensus system that can disagree with etcd, and that
stalls in the same way without its majority. Asking only the new backup is not enough either: with four nodes each side of the cut finds one, and
with three, a leader that the nodes cannot reach may have made the other choice. Continuing on one copy breaks P1.

No protocol avoids this, even with two holders that agree. Let A and B be the holders, and C the spare. If A and C may continue while B and etcd are silent, then so may
B and C while A and etcd are, and only C's disk keeps both from happening. The leader must still replace a holder while one node is silent, which may be C. So a leader that hears only
B and a fourth node D moves the partition there, while A and C, cut off from all three, continue it too. Both pairs acknowledge chunks with equal sequence numbers. The two quorums
must intersect, and so one of these two failovers has to wait. The one within the budget is kept.

Two single faults used to leave a cluster without a useful leader, and no longer do:
[a partly cut-off leader](fs2-leader-partitioned-from-holders.md) and [a cut-off standby](no5-cut-off-standby-takes-lead.md).

**Test.** `KnownIssue.HolderIsReplacedWithoutEtcd` expects the stall, and all results once etcd returns.

Fixed in 0.4.0: [clients find the elected primary](../../finding-primaries.md), and `ElectedPrimaryTest` replaces that test.
