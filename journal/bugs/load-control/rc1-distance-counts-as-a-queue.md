# RC1: with distant sinks, a stream that was once behind never caught up

**Found by** a model tester, on real processes. It is a regression from the [fix for slow sink ports](fs6-port-overload-without-busy-reply.md#sink-ports).

**Symptom.** With a round trip of 120 ms between sinks, the lag of rerouted streams grew by 0.9 s per second on an idle cluster.

**Cause.** Excess results wait while the sink's replication has a queue of 100 ms. That figure left out the follower's disk, but not the round
trip, so distance counted as a queue that no waiting shortens.

**Fix.** The link's shortest round trip is subtracted too.

**Not adopted.** Letting a route pass its whole window after each wait: in the overload for which the wait exists, those windows exceed the sink's capacity.

**Test.** `StallTest.StreamsCatchUpAlthoughTheSinksAreFarApart`.

A round trip that rises while the link is busy is [RC3](rc3-risen-round-trip-pauses-excess.md).
