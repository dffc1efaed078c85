# Without a SYN, tiny first segments lost bytes

**Found by** a model tester, as a lead.

**Symptom.** If a capture began with segments of 2 to 6 zero bytes without PSH, the payload lacked them, without a gap.

**Cause.** At a direction's start they were discarded as Ethernet padding at once. Elsewhere the next segment or acknowledgment decides.

**Fix.** They wait like any possible padding. A padded keep-alive starts one byte early, so a segment that starts inside or before them
discards them and chooses the start again. A single zero can be a keep-alive's; it is omitted and marked
(`journal/bugs/analysis/qa5-keep-alives-and-reused-ports.md`).

**Test.** `TcpConnection.TinyFirstSegmentsWithoutASynLoseNoByte`.
