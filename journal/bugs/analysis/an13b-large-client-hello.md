# AN13b: a ClientHello of 40 kB gives no event

**Found by.** A model tester.

**Symptom.** The manual's limit is 64 KiB.

**Cause.** Reassembly forwarded 32 KiB.

**Fix.** It forwards up to three times the size that the ClientHello declares, within the limit that both stages now share.

**Test.** `PayloadFilter.ForwardsAllOfTheLargestClientHello`.
