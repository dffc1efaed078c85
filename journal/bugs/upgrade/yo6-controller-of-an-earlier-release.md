# YO6: a controller that missed the upgrade can lead

**Found by** a model tester. **Partly fixed.**

**Symptom.** A controller machine boots with its old package, and wins a later election. One of 0.2.0 writes nothing, but keeps the lease.
One of 0.1.0 declares the nodes down. After it was stopped and upgraded, every leader waited for a read quorum until
`cluster recover`, which continued with the map that 0.1.0 had written: without the consumers' owners and all other later fields.

**Cause.** The election in etcd ignores the node protocol. A leader of 0.1.0 stores a higher version without the ballot, so the holders'
maps neither supersede that map nor are covered by it.

**Fix.** A leader restores the holders' map, as after a loss of etcd, if three conditions hold:

| Condition | What it excludes |
| --- | --- |
| The last stored update has the attachment of 0.1.0, or none. | Every map that 0.2.0 or 0.3.0 has stored. |
| Its version is at least 10^12. | Every map of a cluster that only 0.1.0 has led, which adds 1 or 1,000 to a version. |
| A node's map has a ballot, and is less than 100,000 versions behind. | The maps of earlier terms, such as an abandoned branch. |

The first two hold only if 0.1.0 has led after a later release, so no other case changes. `MapIdentity` is unchanged.

**A wrong guess.** The first version of the fix assumed that nodes get no map from the old leader, which refuses them. The logs of a run showed
holders with its version and their own ballot: a node without a leader follows its peers' maps, that controller's included. After 30 s,
0.1.0 makes every partition wait, and its delta resets `history`, `index_offset`, the branch and the retired holders on the holders' disks.
That version of the fix continued with such a map silently. Now the leader waits for `cluster recover` if a partition has no branch, or if the nodes'
map lacks an edit that 0.1.0 has stored, and `status` names the cause. The recovery continues with the nodes' map.

**Not chosen.** Letting every higher ballot win; [EC4](../restore/ec4-abandoned-map-branch.md) has the counterexample.

**Open.**

- An old controller still wins elections, and no other leads until it is stopped. A standby could preempt a leader whose value lacks the protocol
  version, but the two might then alternate. That was not tried.
- If one of 0.1.0 leads for 30 s, the cluster still needs `cluster recover`. In a cluster without an earlier recovery, all results were
  the same afterwards. The effect of a reset `history` was not examined.

The changelog's upgrade steps say how to avoid both.

**Cost.** The restore advances every epoch. A recovery drops the edits that only etcd had, where it dropped the later fields before.

**Tests.** `DowngradedMapTest`; the tester's script passes with the programs of both releases. `test_controller_leads_beside_a_released_one` is expected to fail.
