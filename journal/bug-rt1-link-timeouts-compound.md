# A client's link timeouts compounded

**Found by** a model tester, as a regression of the [adaptive timeouts](bug-al4-slow-link-timeouts.md).

**Symptom.** When a firewall dropped all of a client's established connections, its streams stalled for up to 32 s.

**Cause.** A timeout doubles the timeout that all links of a client share. Links that were already waiting took the new value, and each
doubled it again.

**Fix.** A link doubles the timeout that it was opened with, or the current one if that is lower. So only a replacement link that times out
as well doubles it again.

**Cost.** The other lost links still see one doubling: the stall is 4.7 s on real processes, and was 1.9 s in 0.2.0. The timeout still grows
during a long outage, and prompt answers do not lower it.

**Test.** `SlowNetworkTest.TimeoutsOfSimultaneouslyLostLinksDoNotCompound`.
