# Missed heartbeats cancelled `node drain`

**Found by** two model testers. A drained node that paused for 2 s was `up` and held partitions again, after the operator had been
told that it could be wiped.

**Cause.** One field held both liveness and the request.

**Fix.** The map records `was_draining` for a node that is down, and the same incarnation returns as draining. `--cancel` works on
such a node too. The command no longer takes `down` for drained, and fails if the node restarts or the drain is cancelled while it
waits.

**Cost.** One byte per node in the map.

**Tests.** `ControlPlaneTest.DrainOutlastsMissedHeartbeatsAndEndsWithTheProcess`.

The command also believed another node that answered at a copied `admin.advertise`
(`test_drain_does_not_report_the_state_of_another_node`).
