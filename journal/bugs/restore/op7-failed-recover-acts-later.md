# A failed `cluster recover` later deleted intact copies

**Found by** a model tester. With all sinks down, the command exited 11. When the sinks returned 1 s apart, the first became the
empty primary of every partition, and 14 of 50 results were gone.

**Cause.** `is_loss_accepted` was set for partitions that no running node could continue, and never expired.

**Fix.** The request leaves such partitions unchanged, and the command exits 11 at once. An acceptance that has not started its
new history is withdrawn when a node of the role fails or returns, or when the map is restored. If the restoring node itself
fails, no empty shard replaces it without another command. A command that times out says that the merge continues.

**Cost.** The command must be repeated if a node fails or returns while it starts.

**Tests.** `ControlPlaneTest.RecoveryOfARoleWithoutRunningNodesHasNoLaterEffect`,
`test_recover_without_a_running_sink_fails_and_leaves_the_copies`.
