# AL5: a client with a 600 ms round trip cannot connect with TLS

**Found by.** A model tester.

**Symptom.** `send` and `results` exited 12.

**Cause.** TCP, TLS and Hello take three round trips, and the link applied its 1.5 s to their sum. The node gave the first pong
1.5 s as well.

**Fix.** Until it has measured a round trip, a client's link waits at least 5 s, and each step of the TLS handshake is progress.
Afterwards [the timeouts follow the delays](al4-slow-link-timeouts.md). The node still allows 5 s in total for a Hello, because
it cannot yet know who connects. That covers one round trip.

**Cost.** An attempt to reach a silent node takes 5 s. Attempts to get the map overlap, so they do not wait for it.

**Test.** `SlowNetworkTest.ClientWithTwoSecondRoundTripConnectsAndSends`.
