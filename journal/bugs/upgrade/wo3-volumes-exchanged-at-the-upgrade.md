# WO3: volumes that are exchanged at the upgrade keep the wrong identity (open)

**Found by** a model tester. Two sinks of 0.2.0 started on each other's volumes, and 5 of 64 partitions were declared lost. Put back, the volumes were refused. `cluster recover` on the
exchanged ones reported a loss, although every result was still there in four runs.

**Cause.** A log of an earlier release does not name its node, so it [gets the name](../storage/st1-op2-foreign-log.md) of the first listed node of its role that runs on it.

**Not attempted.** The map beside the log says which partitions each shard should have, so a log that fits another shard better could be refused. But a node that is stopped during a drain or a move has
copies that its map lists only on other nodes, and an upgrade by SIGTERM does that to every node. A wrong refusal would block correct upgrades, to guard against a mistake that has lost no data.

**Remedy.** The manual says to leave the volumes exchanged.

**Test.** `test_volumes_that_were_exchanged_at_the_upgrade_can_be_put_back` is expected to fail.
