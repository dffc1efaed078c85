# A clock correction expired tombstones

**Found by:** A model tester.

**Symptom:** After the nodes' clocks advanced by 8 days, a rerun repeated every event.

**Cause:** The lifetime was measured by the wall clock.

**Fix:** Each partition has a `DurableClock`: monotonic time, logged 256 times per lifetime. A new primary believes the
wall clock only for two such intervals.

**Other attempts and limits:** Rejected: clamping the wall clock's difference to the interval, because two primaries
with different clocks would add it up at each move.

**Cost:** A long downtime extends the lifetime. A partition with tombstones logs one small entry every 40 minutes.

**Test:** `TombstoneTableTest.LifetimeDoesNotFollowAStepOfTheWallClock`.
