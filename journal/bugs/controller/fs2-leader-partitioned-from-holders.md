# A leader that could not reach two holders disabled their partitions

**Found by** a model tester. Only the leader was cut off from two of five ingress nodes. Their common partitions had no primary
for as long as the fault lasted.

**Cause.** The leader judged from its own heartbeats, although the standbys received them, and resigned only if most of all nodes
were silent.

**Fix.** Heartbeats have sequence numbers, and each controller's heartbeat lists the latest that it has received. A node is not
declared down for up to 3 s while another controller gets later ones. After 1.5 s the leader resigns, if that controller hears
more nodes in total. This covers every role.

**Not chosen.** A vote on silence would delay every failover by a heartbeat, and let a slow standby vouch for a dead node; a
higher sequence number is proof. Without the handover, the leader would lack those nodes' reports, and could repair no second
failure.

**Cost.** 16 bytes per node in a controller's heartbeat. If no standby can reach etcd either, there is no leader for 3 of every 30
s.

**Tests.** `ControllerPartitionTest`, for ingress, sink and a stage.

**Failed attempt.** At first the leader sent the list too, and every heartbeat had a counter and the map's identity. Those bytes made
`SendsFirstMapsThroughASlowPortWithoutLosingANode` fail. Now only standbys send it, the heartbeat's time is its sequence number,
and the identity is sent when it changes.
