# UT7b: a pcap header without its first 4 bytes shifted every later record

**Found by** a model tester, as a limit of [UT7](ut7-ring-without-a-known-end.md)'s fix.

**Symptom.** If the new records of a pcap file that is overwritten in place ended 4 bytes into an old header, the rest of the file was
read as wrong packets, and its real ones were lost uncounted.

**Cause.** Read from its fifth byte, a header has the original length where the captured length belongs. So the record is valid, and
ends 4 bytes into the next header. The reader looks for a header in the previous record's last bytes, but only for one near
the previous time, which was now a second's fraction.

**Fix.** After a record that is implausible and has that form, the previous time is its last 4 bytes. The existing search then finds the
next header, and reports the damage.

| 2,999 pcap seeds of the in-place model, packets | Before | After |
| --- | --- | --- |
| Undelivered, although whole at some pause | 5,871 | 5,269 |
| Of those, uncounted and without exit status 1 | 539 | 154 |
| Wrong | 1,849 | 1,342 |
| Repeated | 37,158 | 37,572 |
| False drops | 1,069 | 1,083 |

24 seeds changed, and none has more undelivered packets. The five with more repeats have a step back of the clock or reordered packets, where
UT7's limit repeats the old rest that is now readable.

**Limit.** The damaged record itself still counts as one packet.

**Cost.** One comparison per pcap packet.

**Tests.** `CaptureDamage.OverwriteThatEndsWithinARecordHeaderCostsNoLaterPacket`, and
`test_ring_that_is_first_read_after_a_write_into_an_old_header`, which was expected to fail.
