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

**Cost.** Up to 128 KiB in the snapshot of a busy stream.

**Tests.** `DecodeStage.DropsMirroredEventsOfABusyStreamAndALateCopy`, `MirroredDatagramGivesOneEvent`,
`DatagramThatMayBeNoCopyHasItsOwnEvent` and `Pipeline.ReportsRequestOfMirroredConnectionOnce`.
