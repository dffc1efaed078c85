# NC1=NO1: a node at another node's address takes its routes, and a stage is skipped

**Found by.** Two model testers, independently.

**Symptom.** After a restart with reassigned addresses, or with a copied `network.advertise`, results lacked all their events or
held binary records. Every command exited 0.

**Cause.** No link checked whom it had reached, and every stage and the sink serve the same service.

**Fix.** The Hello names the incarnation and the shard that the map lists, and any other listener refuses it. Every link to a shard of
the map uses `connect_to_shard`: routes, feedback, replication, probes, taps and consumers. The check precedes the credential, so another
cluster's node at the address causes a retry and no final refusal. `status` names running nodes that advertise one address.

A client that sends no incarnation is safe, because a shard refuses the partitions that it does not lead. A stage count in RouteOpen
would only repeat the check.

**Cost.** 14 bytes per Hello. A restarted node is reached only with a map that lists its new incarnation.

**Test.** `WrongAddressTest.NoRouteSkipsAStage`.
