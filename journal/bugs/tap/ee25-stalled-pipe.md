# EE25: a stalled live pipe splits flows

**Found by.** A model's review of the tests and the journal.

**Symptom.** If a pipe's writer is paused between two records for longer than a timeout, its flows end, and its buffered
packets start new ones.

**Cause.** The tap's quiet time advances packet time.

**Proof that no fix exists.** Let the tap read whole, current records until time t, and nothing until t + d. In history A the link is quiet, and the flow's
event is due once d exceeds its timeout. In B the writer is stalled, and after t + d it delivers a packet of that flow with a time just after t. Until t + d the
tap has read the same bytes at the same times, so it acts alike, and d can be any length. If it ever ends the flow in A, then B with a longer d has a `flow` event
before its last packet, and a stored result cannot be withdrawn. If it never does, no flow of a quiet link is reported. The writer's process state does not
separate them, because it can be behind `ssh` or a socket. No packet is lost: the two
flows together count each once. The buffered packets show the split afterwards, and count as `capture.late_packet`.

**Tests.** `Flow.PacketsBeforeAReportedTimeoutAreCounted`; `KnownIssue.WriterThatStallsBetweenRecordsSplitsNoFlow`.
