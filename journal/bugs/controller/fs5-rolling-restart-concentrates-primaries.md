# A rolling restart concentrated the primaries on one node

**Found by** a model tester: restarting three ingress nodes in turn, at 35% port utilization, stalled streams for 2.5 to 3.2 s.

**Cause.** The restarted node is still nearly empty when the next one drains, so the third is the backup of every draining primary. It got
them all within two seconds, long before the copies that would let it pass them on.

**Fix.** Beyond its share, a backup takes a draining primary only together with the start of its new copy, within the budget of backfills.
It first sheds the primaries whose copies are complete. On real processes the stall was then 0.21 s, and the busiest port 69% utilized.

**Not chosen.** Copying to the emptiest node and promoting that copy drops the present backup, which then needs a second copy.

**Cost.** None measured. A draining node stays primary for longer.

**Test.** `PlacementTest.DrainBesideAnEmptyNodeDoesNotConcentrateThePrimaries`.
