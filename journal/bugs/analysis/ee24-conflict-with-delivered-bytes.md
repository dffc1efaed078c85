# EE24: a conflicting retransmission raises no anomaly

**Found by.** A model's review of the manual.

**Symptom.** Of two different segments with one sequence number, the first was analyzed, and nothing showed that the host may
have taken the second.

**Cause.** Only buffered bytes were compared.

**Fix.** A direction keeps its bytes until they are acknowledged, and a retransmission that differs counts as
`stream.conflicting_overlap`. After the acknowledgment, the host has the first bytes. A capture cannot show which segment reached the host, so
the result is marked and not corrected.

The first version kept 4 to 8 KiB, and missed older conflicts silently. No limit is enough: a window can have 1 GiB, a one-way capture
acknowledges nothing, and hashes of segments cannot judge a retransmission of a part. So one bit records that unacknowledged bytes were
discarded, and a retransmission that reaches them counts as `stream.unverified_overlap`. Whole windows are kept up to 1/512 of
`max_state_bytes` per stream, which spares a quiet stream that anomaly.

The kept bytes also outlasted a gap at the buffer limit, after which they had the wrong offsets. They are discarded there.

**Cost.** Up to 256 KiB more in a stream's checkpoint. On a busy stream or with a short snapshot length, ordinary retransmissions give the
new anomaly, at most one event in 10 s. One of the 61 public captures has it, for truncated packets.

**Tests.** `TcpConnection.CountsARetransmissionThatDiffersFromUnacknowledgedBytes`, `ConflictFarBehindTheNextByteIsCounted` and
`EveryConflictWithUnacknowledgedBytesGivesAnAnomaly`.
