# Another tenant's cursor hid a deletion by 0.1.0

**Found by** a model, by reading `ResultPartition::bound_old_trims`.

**Symptom.** With the programs of 0.1.0, a consumer of one tenant read a stream. A second tenant's consumer then exported two streams, and the sink deleted them.
After the upgrade, `export` to a copy of the destination from between those streams exited 0 without a message, and the copy had 18 of 36 events. It exits 11
without the first consumer, or if 0.3.0 has deleted the results.

**Cause.** A trim of 0.1.0 does not say where it ended, so the sink lowered it to every cursor of the partition. Only the consumers that read its tenant have
limited it. The loss stayed hidden until the sink next deleted results of that tenant in that partition.

**Fix.** Only the cursors of consumers that read the trim's tenant lower it. `export` then exits 11.

**Test.** `OldDeletionBesideAnotherTenantsCursorIsReported` fails without the fix, and has a control.
