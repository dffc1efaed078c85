# RD2: a file that is preallocated in steps had a packet sent with stale zeros

**Found by** a model tester, as a regression of the fix of RB7.

**Symptom.** A wrong payload hash with exit status 0, or false drops.

**Cause.** The zeros of an incomplete packet counted as payload, so the reader kept them. The check for an overwrite sees only the last
4,096 bytes.

**Fix.** Only the zeros of a whole packet count as payload. A file whose listing ends in 4,096 zeros inside a packet is read again from its
start.

**Test.** `PcapFileTest.OnlyAWholePayloadOfZerosIsNoPreallocation`. Its earlier form required the wrong answer for the incomplete packet.
A second model checked the change: the test fails without this fix and without that of RB7, and its other assertion is unchanged.
