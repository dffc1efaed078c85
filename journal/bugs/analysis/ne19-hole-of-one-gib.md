# NE19: after a hole of 1 GiB, a TCP direction is discarded

**Found by.** A model tester.

**Symptom.** A capture that missed 1,100 MiB of an upload gave no later payload, and `gap_bytes` 0.

**Cause.** Segments 1 GiB ahead were dropped, and nothing resynchronized.

**Fix.** They are buffered like any segment after a hole, and AN2's rules tell them from stray ones. A number that is too far
behind for a retransmission is taken as ahead. Sequence numbers cannot show more than the size modulo 4 GiB.

**Test.** `TcpConnection.ContinuesAfterAHoleOfGigabytes`.
