# An abandoned branch of the map could win after a restore of etcd

**Found by** a model, by reasoning ([map history](../../map-history.md)). A scripted test now shows it: a node returns with a map of a
leader whose clock was ahead, and an acknowledged consumer disappears.

**Cause.** Branches were ordered only by their versions, which come from the leaders' clocks.

**Fix.** The map has a `ballot`, which rises only once a write quorum has saved its present value. A branch that a read quorum has
not seen is therefore at most one ballot ahead, and a leader acknowledges edits only after it has added two. A node's map
supersedes the leader's only if its version is higher and its ballot is not lower. Otherwise the leader passes both numbers, and
the node takes its map. A delayed message of the abandoned branch loses in the same way.

**Not chosen.** Ordering by ballot alone would let one node that was left out of a restore of every disk replace the live map.

**Cost.** Two more map versions per term. The first edit after an election waits for them, about 0.1 s; failover does not.

**Tests.** `MapHistoryTest.AbandonedMapOfALeaderWhoseClockWasAheadLosesToAcknowledgedEdits`.
