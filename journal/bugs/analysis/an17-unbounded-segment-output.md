# One HTTP/2 segment took 285 MiB

**Found by** a model tester.

**Symptom.** 2,500 requests of 13 bytes, each naming two indexed fields of 32,000 bytes, took a decode node with a 16
MiB buffer limit to 315 MiB.

**Cause.** `decode` tested `is_full()` only between records, and one payload record can give thousands of large events.
Compressed names in DNS over TCP have the same effect on a smaller scale.

**Fix.** Both analyzers test the output between messages. The processor copies the record and resumes it in the next
call. Eviction and forwarding follow the record's last event, so the output does not depend on where decoding paused.

**Rejected.** A limit on event bytes for each input byte would drop valid requests.

**Cost.** One copy of at most 64 KiB for a paused record. A flow's end still writes its waiting events at once; they
were state within `max_buffered_bytes`.

**Tests.** `Http2.PausesWithinASegmentWhenTheOutputIsFull`, `DecodeStage.PausesBetweenTheDnsMessages*`.
