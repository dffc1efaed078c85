# ZS1: a generation that 0.2.0 had expired gives a false notice of a restore (open)

**Found by** a model tester, as a regression of the fix of [XO2](../restore/xo2-line-keys-after-earlier-ingress.md).

**Symptom.** A stream's tombstone expired under 0.2.0 while the sink still had the stream. After the upgrade its name was sent again, and readers were told that the partition was recovered or restored. They exit 0.

**Cause.** 0.2.0 kept no [generation floor](../ingress/sy4-generation-after-expiry.md), so ingress uses generation 0 again, which the sink takes for a restore.

**Why it stays.** Leaving out the entries of earlier releases would remove the notice. But since the fix of [YO3](yo3-line-keys-after-an-old-exporter.md), that notice makes `export` raise the new lines' `event_index`:
with the real 0.2.0 they began at 10,000,000 instead of repeating 0 to 2. Repeated keys are worse than the notice, and a notice with another cause is a change of the protocol.
If the sink has forgotten the earlier stream, nothing in the cluster shows the reuse, and the keys repeat.

**Test.** `GenerationThatAnEarlierReleaseHadExpiredIsNoRestore` is expected to fail. The first half of `OneNoticePrecedesTheGenerationsThatIngressUsesAgain` is its control.
