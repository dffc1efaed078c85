# The map's history after a restore of etcd

## Problem

With etcd restored from a backup, 31 of 40 waiting `consumer create` commands exited 0 and had no effect. A new leader edited
the old map at once, and noticed the nodes' newer one only at its next tick. If its edits reached the nodes' version first, it
never noticed: two maps had one version, and consumer identifiers, which are versions, repeated.

## Options

None of the rejected ones was built; they were rejected by counterexample.

| Option | Why not |
| --- | --- |
| Compare versions before each edit, and nothing else | A leader that has just started has heard no node. An edit that only etcd has is acknowledged and can be lost. |
| Skip 1,000 versions per term | Two terms that read the same old map choose the same number, and one absent node may hold the first's map. |
| A lineage of random term identifiers in the map, as PostgreSQL's timelines | It detects a fork, but orders nothing. Released clients compare plain numbers, so after a restore of every disk a running tap would ignore all new maps. |
| Reserve each term's range on the nodes' disks, as Paxos does | It adds a sync to every failover, and does not survive a restore of every disk either. |
| Wait for all but one node per role at every election | Two failed ingress nodes would then stop all repairs after a leader change. It remains the rule once a loss is detected. |

## Chosen

Intersecting quorums of the partition holders protect acknowledged edits: more than half save an edit, and half answer a new
leader. The smaller one is the read quorum, because failover depends on it. The query is one round trip, which ends before the
next 50 ms tick on a local network. The clock only makes versions unique and ordered: a term starts at the time in microseconds.

Ordering by time makes a wrong base dangerous, because the newest term always wins. Two guesses were wrong for that reason:

- A quorum of the *running* nodes is empty if the backup lists them all as down. Holders stay listed.
- A leader with an empty etcd and no node cannot tell a new cluster from a lost one. So maps without holders keep small
  versions, and the first assignment starts at 10^12, below every time.

## What remains

- A clock that is behind by more than the time between two terms can order an abandoned branch, which only absent nodes have,
  above the live one. The random offset still keeps their versions distinct.
- A map message that is delayed through a whole restore and election could be saved after its node has answered the query.
  Closing that needs a durable promise on each node.

The map has since got a [ballot](bugs/restore/ec4-abandoned-map-branch.md) against both, and a [lineage](bugs/controller/op3-second-map-on-empty-etcd.md),
because small versions did not keep a new map below the real one.

## The rules

| Rule | Reason |
| --- | --- |
| An admin request succeeds once etcd and more than half of the running holders have saved it. | It survives the loss of etcd. A holder that cannot save the map has a failing disk. |
| A new consumer also needs every running holder of the active sink partitions, or its replacement. | With an older map, it would delete results that this consumer has not read. |
| No request is taken until ingress and sink have holders. | The absent nodes may have an earlier map. |
| A new leader changes nothing until half of the holders have reported their map's version. | It notices an old etcd before it edits the map. |
| If a node has a newer map, the leader waits for all but one node of ingress and of sink, adopts the newest, and advances every epoch. | No epoch is used twice. |
| A leader's versions start at its wall-clock time, or well above the newest version. If an earlier leader's clock was ahead, that time continues at half speed until it is right again. | No version or consumer identifier is used twice, even after a restore of every disk. |
| The map's **ballot** rises only once most holders have saved it. A node's map is newer only if its version is higher and its ballot is not lower. | A map that few nodes got cannot replace acknowledged edits, whatever its leader's clock said. |
