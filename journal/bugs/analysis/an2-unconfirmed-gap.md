# AN2: a handshake is reported as a 400 MB upload

**Found by.** A model tester.

**Symptom.** A server in TIME-WAIT answered a SYN with the old connection's ACK. The flow had 400 MB of `gap_bytes` and an
alert. A stray data segment had the same effect.

**Cause.** The highest acknowledgment within 1 GiB, and every buffered segment, was believed for good.

**Fix.** An ACK that does not fit a SYN is ignored, as the client ignores it. Each direction has one `PositionClaim` from its
sender and one from its receiver. Later packets withdraw a claim, a FIN bounds both, and a move of over 4 MiB needs a second
packet that agrees. A buffered segment beyond the sender's position is dropped and counted.

**Rejected.** Letting the latest packet win loses a true gap when two acknowledgments are reordered. Requiring both endpoints
loses the gaps of one-way captures.

**Test.** `TcpConnection.AcknowledgmentOfAnEarlierConnectionIsNoGap`, `LastSegmentAloneClaimsNoLargeGap`, and the seeded
`StraySegmentAtAnyIndexChangesNoPayloadOrGap`.
