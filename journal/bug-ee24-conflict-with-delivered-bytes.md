# EE24: a conflicting retransmission raises no anomaly

**Found by.** A model's review of the manual.

**Symptom.** Of two different segments with one sequence number, the first was analyzed, and nothing showed that the host may
have taken the second.

**Cause.** Only buffered bytes were compared.

**Fix.** A direction keeps its last 4 to 8 KiB until they are acknowledged, and a retransmission that differs counts as
`stream.conflicting_overlap`. After the acknowledgment, the host has the first bytes.

**Limits.** A capture cannot show which segment reached the host, so the result is marked and not corrected. A conflict with
older unacknowledged bytes, or while flows hold 1/16 of `max_state_bytes`, stays undetected. No complete fix is possible:
a retransmission can cover any part of the window, so hashes of segments cannot judge it and all unacknowledged bytes would have to be kept.
A window can have 1 GiB, and a one-way capture acknowledges nothing. A higher limit was not tried; it would only move the boundary, and
enlarge every checkpoint.

**Test.** `TcpConnection.CountsARetransmissionThatDiffersFromUnacknowledgedBytes`;
`KnownIssue.ConflictFarBehindTheNextByteIsCounted` shows the limit.
