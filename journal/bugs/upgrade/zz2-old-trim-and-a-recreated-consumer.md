# ZZ2: a deletion by 0.1.0 is a false loss for a consumer that is created again (open)

**Found by** a model tester. With one tenant it is older than [the fix of the trim's bound](old-trim-below-another-cursor.md); with several, another tenant's cursor hid it.

**Symptom.** 0.1.0 had exported and deleted all results. After the upgrade, `consumer delete`, `consumer create` and a restart of the sinks, `export` to the complete destination exited 11.

**Cause.** `bound_old_trims` computes the bound at each load from the cursors. Without one, it is the index of the trim's own entry, above the destination's cursor.

**Not attempted.** The sink could store the bound at its first load. The earlier fix stays, because without it a true loss is silent.

**Test.** `OldDeletionIsNoLossOfARecreatedConsumer` is expected to fail; its first half is the control.
