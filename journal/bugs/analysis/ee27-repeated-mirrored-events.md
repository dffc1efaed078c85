# Mirrored events repeated

**Found by** a model that reviewed the journal and the manual.

**Symptom.** A connection that a mirror delivered in two VLANs had its events twice if more than 8 other events, or 1 s,
lay between the copies. UDP events always repeat.

**Cause.** The filter was a list of the stream's last 8 events.

**Fix.** It is a hash table of up to 4,096 events, each kept for 10 s.

**UDP.** A TCP copy is identified by its random first sequence number. UDP was first left alone, because two networks with equal addresses
can send equal datagrams. But a DNS identifier or a ClientHello's random bytes serve as well, so the hash of the datagram takes that number's
place. Multicast messages and those with the identifier 0 keep an event for each VLAN. The time is 1 s, because a later datagram can be a
retransmission on another route.

**UA2.** A model tester showed that UDP events then evicted the TCP ones, and that a table with whole seconds evicts at random above 3,000
events per second. Each protocol has its own table, in milliseconds (`DecodeStage.ManyDatagramsMakeNoMirroredEventRepeat`).

**UA6.** An answer passes the VLANs in reverse order, so it had another flow than its query. A flow that has had a copy now reports its events
as the original's. Dropping them instead would lose an answer that only one VLAN has (`MirroredAnswerHasTheFlowOfItsQuery`).

**VA2.** That first applied to all of the flow's events for 30 s, also to lookups that were not mirrored. It now applies only to the answer of
a query that was a copy (`LookupAfterAMirroredOneKeepsItsOwnFlow`).

**UA7.** Segments that had waited on reused ports moved the tables' time back, which expired entries. That time now ignores steps back of up to
two minutes (`DelayedPayloadMakesNoMirroredEventRepeat`).

**VA3.** After a step back of the clock that time stood still, so a full table evicted at random. Each event now advances it by 10 µs
(`ManyDatagramsMakeNoMirroredEventRepeat` has such a step).

**Cost.** Up to 512 KiB in the snapshot of a busy stream.

**Tests.** `DecodeStage.DropsMirroredEventsOfABusyStreamAndALateCopy`, `MirroredDatagramGivesOneEvent`,
`DatagramThatMayBeNoCopyHasItsOwnEvent` and `Pipeline.ReportsRequestOfMirroredConnectionOnce`.
