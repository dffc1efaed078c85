# `status` exited 0 although the failure budget was used

**Found by** a model tester: with a controller that had never started, or a stage node whose data port was blocked, the next
single failure stopped streams.

**Cause.** It judged only the nodes in the map, and only their admin ports.

**Fix.** It compares the map's controllers with `controller_urls`, and the leader reports [unreachable
nodes](../controller/nc3-holder-cut-off-from-one-role.md).

**Cost.** None.

**Tests.** `test_status_misses_a_controller_that_has_never_joined`,
`StagePartitionTest.UnreachableStageNodeIsReportedAndImpairsNoHolder`.
