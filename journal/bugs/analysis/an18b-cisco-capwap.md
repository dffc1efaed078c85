# AN18b: Cisco's CAPWAP is not decoded

**Found by.** A model tester.

**Symptom.** Only the outer flow was reported.

**Cause.** Cisco swaps the bytes of the 802.11 frame control field.

**Fix.** Within CAPWAP, the swapped order is used if no LLC header follows the standard one.

**Test.** `Encapsulation.DecodesCapwapWithSwappedFrameControl`.
