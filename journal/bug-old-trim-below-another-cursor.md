# Another tenant's cursor hides a deletion by 0.1.0

**Found by** a model, by reading `ResultPartition::bound_old_trims`. **Open.**

**Symptom.** With the programs of 0.1.0, a consumer of one tenant read a stream. A second tenant's consumer then exported two streams, and the sink deleted them.
After the upgrade, `export` to a copy of the destination from between those streams exited 0 without a message, and the copy had 18 of 36 events. It exits 11
without the first consumer, or if 0.3.0 has deleted the results.

**Cause.** A trim of 0.1.0 does not say where it ended, so the sink lowers it to every cursor of the partition. Only the consumers that read its tenant have
limited it. The loss stays hidden until the sink next deletes results of that tenant in that partition.

**No fix is in the code.** A trial used only the cursors of consumers whose tenant is empty or has the trim's key. `export` then exited 11, and the
sink's other unit tests passed. The system tests of upgrades and restores were not run with it.

**Test.** `OldDeletionBesideAnotherTenantsCursorIsReported` is expected to fail, and has a control.
