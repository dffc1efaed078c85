# RC3: after a link's round trip had risen, rerouted streams never caught up

**Found by** a model tester, as a regression of the [fix for slow sink ports](bug-fs6-port-overload-without-busy-reply.md#sink-ports).

**Symptom.** With 70 ms of added delay, they lagged by 0.8 s more per second on idle ports.

**Cause.** Excess traffic has one frame in flight while the round trip exceeds its base by 100 ms, and only an idle link raises that base.

**Fix.** The pause ignores the lowest delay of the last 5 to 10 s, which it has failed to remove. The base itself is unchanged, so live and
excess traffic alike still get only 5.5 of 100 Mb/s in the test; that was not traced.

**Test.** `SlowNetworkTest.ExcessTrafficContinuesAfterTheRoundTripHasRisen`: 1.8 Mb/s without the fix.
