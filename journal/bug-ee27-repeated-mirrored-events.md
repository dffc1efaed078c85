# Mirrored events repeated

**Found by** a model that reviewed the journal and the manual.

**Symptom.** A connection that a mirror delivered in two VLANs had its events twice if more than 8 other events, or 1 s,
lay between the copies. UDP events always repeat.

**Cause.** The filter was a list of the stream's last 8 events.

**Fix.** It is a hash table of up to 4,096 events, each kept for 10 s.

**No fix for UDP.** A TCP copy is identified by its random first sequence number. UDP has none: two networks with equal
addresses can send equal datagrams, such as multicast DNS with the identifier 0, and the capture then equals that of a
mirror. Dropping one would lose a real event, so each is reported with its VLAN.

**Cost.** Up to 128 KiB in the snapshot of a busy stream.

**Tests.** `DecodeStage.DropsMirroredEventsOfABusyStreamAndALateCopy`,
`Pipeline.ReportsRequestOfMirroredConnectionOnce`.
