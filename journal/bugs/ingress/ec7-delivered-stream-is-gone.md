# A tap was told that its delivered stream was gone

**Found by:** The simulator, seed 27070475 (also EE4).

**Symptom:** A reconnecting tap got "no longer has the stream".

**Cause:** Traced at `ab4c5db`: the tap's replies were dropped from 2.2 s, and its result was delivered at 7.6 s. The
tombstone was evicted for space at 10.288 s, and the tap was refused at 10.297 s.

**Fix:** No tombstone is evicted, and a compact one keeps its `tap_id`; see journal/bugs/ingress/ec8-evicted-tombstones.md.

**Cost:** See there.

**Test:** `TombstoneTableTest.FullLogRefusesTheLargestTenantAndForgetsNoStream`;
`TapThatMissedItsAcknowledgmentFindsItsStreamAfterManyOthers`.
