# FS3: spurious resends turn a brief queue into a lasting collapse

**Found by.** A model tester.

**Symptom.** After a 3 s pause of an ingress node with four 8 Mb/s ports, streams stalled for 32 to 39 s.

**Cause.** A connection counted as stalled when no whole frame was acknowledged for 75 ms, which a shared slow port causes by itself. Its frames were
then sent again, while TCP delivered the originals. Two more sources of duplicates showed in a log of the resends: a failed
trial of cross pairs closed connections with frames in flight, and so did a ping whose answer waited 3 s behind the peer's data.

**Fix.** An incomplete frame is progress. The stall timeout grows with the link's smoothed queue. Each resend that proves unnecessary
doubles the wait for the next, until 32 times its bytes are delivered. Cross pairs drain before they close, and a connection
that opens on a delayed link starts with a small window. The stall is now about 3 s.

**Still open.** The survivors' ports are saturated for 2 s while the backlog drains, and a frame then takes up to 0.8 s. Unaffected
streams often miss 80% of a one-second window with its 0.5 s of grace: in 9 of 12 simulated seeds (0.60 to 0.82), and in 2 of 12 with
one port of the same total rate. Under 5% of the bytes are duplicates in that time. On real processes, five of six runs kept
80% (0.73 to 0.97), and no unaffected stream fell below it over five seconds in the four that were examined for that.

| Tried for that, in the simulator | Seeds under 80% |
| --- | --- |
| Windows of 500, 200, 100 and 50 ms of queue | 12, 15, 13 and 15 of 16 |
| A channel's queue limited to 300 ms of its link (kept for another reason) | 9 of 12, against 10 |
| A minimum recovery rate that follows the shard's rate, instead of 256 KiB per tick | 9 of 12, as without it |

Most of the catching-up bytes on tap and replication links are classed as live, so no pacing in the transport reaches them.

**Cost.** A port that fails on a congested link is left up to 0.4 s later, and up to 3 s later just after unnecessary resends.

**Tests.** `SlowNetworkTest.EquallyCongestedPortsCarryNoDuplicates`, `SlowPortsTest.QueuesOfAFailoverCauseNoLastingStall`, and for the
open part `KnownIssue.BacklogOfAFailoverOnSlowPortsDelaysUnaffectedStreams`.
