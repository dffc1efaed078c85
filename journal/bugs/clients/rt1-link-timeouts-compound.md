# A client's link timeouts compounded

**Found by** a model tester, as a regression of the [adaptive timeouts](al4-slow-link-timeouts.md).

**Symptom.** When a firewall dropped all of a client's established connections, its streams stalled for up to 32 s.

**Cause.** A timeout doubles the timeout that all links of a client share. Links that were already waiting took the new value, and each
doubled it again.

**Fix.** A link doubles the timeout that it was opened with, or the current one if that is lower. So only a replacement link that times out
as well doubles it again.

**The rest.** An outage still counted as the network's delay, so the next timeout was 30 s. Meanwhile TCP's backoff kept the old connections
and handshakes silent. Six streams and a reader in a network namespace, with these faults 3 s apart, resumed after these seconds:

| Build, ports per node | Firewall | 3 s outage | 8 s outage | Firewall | 14 s outage | Firewall | 4 s outage |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2.0, 4 | 1.6 | 0.4 | 0.7 | 2.1 | 0.5 | 1.7 | 0.6 |
| 0.2.0, 1 | 2.2 | 0.4 | 1.3 | 2.1 | 1.5 | 2.2 | 0.6 |
| First fix, 4 | 3.6 | 1.7 | 6.3 | 31.7 | 1.2 | 35.7 | 2.7 |
| First fix, 1 | 5.2 | 0.5 | 2.4 | 34.2 | 14.5 | 34.1 | 1.4 |
| Now, 4 (worse of two) | 0.8 | 0.4 | 0.8 | 6.3 | 1.3 | 6.7 | 1.4 |
| Now, 1 (worse of two) | 2.2 | 0.7 | 1.2 | 6.2 | 1.7 | 6.3 | 3.5 |

**Second fix.** The timeout no longer decides when a client resumes. Where a fixed timeout would close the link, the client opens a new
connection for it, and repeats that while it hears nothing. The link keeps its frames and its oldest connection, so a congested network loses no
chunk in transfer. A link with one pair of ports has a spare path for this.

**Rejected.** Lowering the delay after prompt answers: a client that sends in bursts would forget its slow link between them. Closing a
silent link when another link answers: behind a short queue, only the busy link loses packets, and its chunk would start again without end.

**Cost.** A handshake every 1.5 to 3.5 s per silent link. A firewall fault within a minute after an outage still takes 6 to 7 s.

**Tests.** `SlowNetworkTest.TimeoutsOfSimultaneouslyLostLinksDoNotCompound`, `OutageTest`.
