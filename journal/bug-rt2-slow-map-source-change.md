# After a brief outage, a client left a failed node late

**Found by** a model tester, as a regression of the [adaptive timeouts](bug-al4-slow-link-timeouts.md).

**Symptom.** Eight seconds after a 3 s outage of the taps' network, three nodes were cut off from the other nodes. Streams stalled for up to 11.5 s.

**Cause.** The outage counted as the network's delay for about a minute. The client then waited 5 s instead of 2 s for each map source that
connected but had no current map.

**Fix.** The wait for a new source's first message follows that link's own delay, which its handshake has just measured.

**Open.** The wait for the previous source (up to 3 s more) and the interval between attempts still follow the shared delay, because handshakes add to
a real congestion. Two runs on real processes stall for 8.6 and 8.8 s, against 5.9 s in 0.2.0. The order of sources is random, and each further stale one adds 2 s,
so over 10 s remains possible. Asking several sources at once would remove that, and was not tried.

**Tests.** `StaleSourceTest.EarlierOutageDoesNotExtendTheWaitForEachSource`. `MapClientKnownIssue.PassesFourStaleSourcesWithin10SecondsAfterAnOutage` is expected to fail.
