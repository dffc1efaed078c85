# AN8: zeros are read as packets

**Found by.** A model tester.

**Symptom.** A file that ended in zeros gave invented packets, flows dated 1970 and no error.

**Cause.** Sixteen zero bytes were a valid pcap record.

**Fix.** A record without a timestamp and without bytes is damage, as is one whose captured length exceeds its original
length by more than 256. Reading resumes at the next intact record. The tap's filter also stopped for good at a hole after a
packet that ends in a zero byte; it now continues.

**Test.** `CaptureDamage.ZeroFilledTailIsOneErrorAndNoPacket`, `CaptureDamage.ReadingResumesWithinTheFile`,
`RecordFilter.ContinuesAfterZerosThatFollowAPacketEndingInZero`.
