# RO7: `cluster recover` exited 0 while every partition stayed unavailable

**Found by** a model tester, with one of three sinks left.

**Cause.** The command counted only partitions that are not active. An active one whose backup is down commits nothing.

**Fix.** It counts those too, exits 11, and asks for a second node.

**A related race** failed `test_recover_without_a_running_sink_fails_and_leaves_the_copies` once. The request came before
the leader had noticed that the last sinks were dead too. One of them became a restorer, so the loss could no longer be
withdrawn. The leader now leaves a role to the command's second request until all its running nodes have answered since
the role's latest failure.

**Cost.** A recovery directly after a failure takes up to 4 s longer.

**Tests.** `test_recover_with_one_running_sink_asks_for_a_second`,
`ControlPlaneTest.RecoveryDoesNotCountOnANodeWhoseFailureIsNotYetDetected`.
