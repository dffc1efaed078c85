# After a brief outage, a client left a failed node late

**Found by** a model tester, as a regression of the [adaptive timeouts](al4-slow-link-timeouts.md).

**Symptom.** Eight seconds after a 3 s outage of the taps' network, three nodes were cut off from the other nodes. Streams stalled for up to 11.5 s.

**Cause.** The outage counted as the network's delay for about a minute. The client then waited 5 s instead of 2 s for each map source that
connected but had no current map.

**Fix.** The wait for a new source's first message follows that link's own delay, which its handshake has just measured.

**The rest.** Each stale source still cost 2 s, after up to 3.7 s for the previous source, so four of them exceeded 10 s. A node confirms its map
with every heartbeat, so a new source now gets the same 700 ms as an old one. After 8 sources without a confirmation the wait is 2 s again,
because then the cluster probably has no leader, and all its clients are searching.

**Rejected.** Asking several sources at once would send a slow link each map several times.

**Cost.** Up to 5 more handshakes per client while no controller leads.

**Tests.** `StaleSourceTest`, `MapClientTest.ChangesItsSourceRarelyWhileNoNodeHasALeader`.
