# EE25: a stalled live pipe splits flows

**Found by.** A model's review of the tests and the journal.

**Symptom.** If a pipe's writer is paused between two records for longer than a timeout, its flows end, and its buffered
packets start new ones.

**Cause.** The tap's quiet time advances packet time.

**Fix.** None is possible while idle flows are reported. During the stall, the tap reads exactly what it reads from a quiet
link: whole, current records, and then nothing. For the quiet link, it must end the flows, and a result cannot be withdrawn.
The writer's process state does not help, because the writer can be behind `ssh` or a socket. No packet is lost: the two
flows together count each once. The buffered packets show the split afterwards, and count as `capture.late_packet`.

**Tests.** `Flow.PacketsBeforeAReportedTimeoutAreCounted`; `KnownIssue.WriterThatStallsBetweenRecordsSplitsNoFlow`.
