# AN3: a SYN-ACK that the client ignores discards the server's payload

**Found by.** A model tester.

**Symptom.** After two SYN-ACKs with different numbers, the server's direction had length 0 and no gap, or the flow was
split. The public capture `mixed-mobile-sll.pcap` has such a flow, with 3,722 bytes.

**Cause.** The latest SYN always set the direction's start, or started a new flow.

**Fix.** A SYN or SYN-ACK that contradicts its flow is held as a candidate until a later packet confirms it or continues the
old connection. Holding the whole packet keeps the counters of a real port reuse exact. A segment whose numbers fit neither
direction is a candidate too, so a reuse whose handshake was not captured is a new flow and not a gap.

**Test.** `TcpConnection.ClientChoosesAmongSynAcks`, `ReusedPortsOfAnOpenFlowStartANewOne` and
`StraySegmentAtAnyIndexChangesNoPayloadOrGap`.
