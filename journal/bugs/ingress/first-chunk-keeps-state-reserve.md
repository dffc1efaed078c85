# A stream kept the state reserve until its end

**Found by.** A model developer: `StreamsWithConstantStateTakeTurnsAtTheReserve` failed after an unrelated change of timing, and
then with 9 of 30 other seeds.

**Symptom.** In a log that is full of stage state, one stream sent all its chunks while the others stalled for up to 16 s.

**Cause.** The reserve passes on once its user retains no more than at its claim. A stream that claimed it for its first chunk retained nothing then.

**Fix.** For such a stream, what it retains at its next chunk counts. The test then fails with 1 of 40 other seeds.

**Test.** `LogSpaceTest.StreamWhoseFirstChunkClaimsTheReserveGivesItBack`. `TenantContinuesAsSoonAsItsSinkHasSpaceAgain` failed its
own precondition with 8 of 30 seeds, so it now waits until the sink is full.
