# CL6: `export` makes no progress over 5 Mb/s

**Found by.** A model tester.

**Symptom.** With 8 jobs and three sinks, no event arrived in 60 s on a saturated link.

**Cause.** Up to 96 connections shared the link, each [timed out](../clients/al4-slow-link-timeouts.md), and each result started again.

**Fix.** The link timeouts, and a sink keeps a silent reader's link for 31.5 s, because
[it can close readers when it needs their memory](../sink/al2-paused-readers.md). At 256 kb/s with TLS and a queue of three packets, that
left three more causes:

| Symptom | Change |
| --- | --- |
| A job got no first map within 10 s, and the command exited 12 | Jobs start with the command's map |
| 2,000 SYNs a minute, to other ports and map sources | Both wait longer on a slow network, and a map source stays until another connects: 200 a minute |
| One job got nothing for 60 s while the others filled the link | The progress of any job counts for all |

**Not built.** Resuming a result at an offset. Links are now rarely lost.

**Cost.** `export --once` reports an unavailable partition only once no job makes progress. In the run above, 2.6 MB take 184 s,
at under half of the link's rate.

**Test.** `SlowLinkTest.ManyDownloadsShare5Mbit`. The simulator has no packet loss, so the three changes in the table were checked
only on real processes.
