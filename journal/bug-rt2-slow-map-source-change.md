# After a brief outage, a client left a failed node late

**Found by** a model tester, as a regression of the [adaptive timeouts](bug-al4-slow-link-timeouts.md).

**Symptom.** Eight seconds after a 3 s outage of the taps' network, three nodes were cut off from the other nodes. Streams stalled for up to 11.5 s.

**Cause.** The outage counted as the network's delay for about a minute. The client then waited 5 s instead of 2 s for each map source that
connected but had no current map.

**Fix.** The wait for a new source's first message follows that link's own delay, which its handshake has just measured.

**Cost.** The wait for the previous source and the interval between attempts still follow the shared delay, because handshakes add to
a real congestion. So this case remains slower than in 0.2.0.

**Test.** `MapClientTest.EarlierOutageDoesNotExtendTheWaitForEachStaleSource`.
