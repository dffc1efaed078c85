# AN13a: size features saturate at 16 bits

**Found by.** A model tester.

**Symptom.** An offloaded segment of 65,495 bytes gave `payload_size_0` 32,767.

**Cause.** The counters of the flow records have 16 bits.

**Fix.** Plugins are compiled against those structs, so they stay. A flow with a saturated size has the exact ones as its
records' tail.

**Test.** `LargePacket.SizeFeaturesDoNotSaturate`.
