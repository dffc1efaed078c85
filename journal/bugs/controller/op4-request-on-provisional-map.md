# A request that succeeded on an empty etcd was lost

**Found by** a model tester. `credential revoke` exited 0 on controllers with empty disks, before the other nodes had started.
Their map then replaced the edited one, and the credential worked.

**Cause.** A map without running holders had a write quorum of zero.

**Fix.** The leader takes no request, not even a list of consumers, until ingress and sink have holders (or, with
`controller.expected_node_count`, until that many nodes have connected and any role has). An empty set of holders is no quorum. An
edit counts as data, so no other lineage replaces it afterwards.

**Cost.** On a new cluster, `consumer create` and the like exit 11 until the ingress and sink nodes run. Edits also fail while no
holder runs.

**Tests.** `MapHistoryTest.MapWithoutHoldersTakesNoRequest`.
