# RZ5c: reused ports gave false gaps if one direction lagged

**Found by** a model tester.

**Symptom.** After a RST and a new SYN on the same ports, both flows had `gap_bytes` in a complete capture.

**Cause.** The first packet of the new connection ended the old flow. The bytes that it had acknowledged were still to come, so
they became a gap. They then arrived in the new flow, where numbers near the new ones claimed another gap. A lagging RST was
worse: the old connection's late packets refuted the new SYN.

**Fix.** The leading direction's segments wait as `early_segments` until the other direction answers them. Its earlier packets
go to the old flow. The peer refutes a waiting SYN only after 1 s, and a SYN that the other direction has acknowledged starts
no new connection after a RST.

**Rejected.** Keeping the old numbers in the new flow, to drop late packets as stray, leaves the old flow's false gap.

**Failed attempts.** Waiting only if the old flow had packets of both directions fails when the lag is longer than the
connection. A SYN-ACK that fitted the old SYN was given to the old flow, although a client may retry a refused SYN with the same
number; two acceptance cases showed that.

**Cost.** A connection on reused ports whose answer the capture lacks has its events up to 1 s later, or 30 s if no packet
follows. Beyond 1,024 waiting segments or 2 MiB, the old flow ends as before.

**Tests.** `TcpConnection.LaggingDirectionChangesNoConnectionOnReusedPorts` (4,000 seeds) and the four tests after it.
