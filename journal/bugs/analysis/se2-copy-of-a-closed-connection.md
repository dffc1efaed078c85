# SE2: a second interface's copy of a connection repeated its events

**Found by** a model tester, with `dumpcap` on both interfaces of a router.

**Symptom.** 50 short connections gave 100 requests and 100 flows.

**Cause.** `dumpcap` writes each interface in batches, so the copy of a SYN followed the close, and any SYN after a close started a flow.

**Fix.** A SYN with the flow's own number and a timestamp before the flow's last packet belongs to that flow. The copy's segments are then
retransmissions, as in a sorted capture.

**Rejected.** The number alone. A retry of a refused SYN and a replayed capture have it too, with later timestamps.

**UA3.** The first version accepted any earlier time, and a model tester showed that it swallowed a generated connection of an hour before. The
time must be within 1 s of the flow's. A file that is sent twice in one stream still counts its latest connections as duplicates.

**Tests.** `TcpConnection.CopyOfAClosedConnectionIsANewOneOnlyIfItIsLater` and `EarlierConnectionWithTheSameNumbersIsNoCopy`.
