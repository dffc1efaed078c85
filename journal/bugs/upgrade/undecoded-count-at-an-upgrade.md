# An upgrade miscounted undecoded packets

**Found by** a model tester, as a lead: `undecoded_packet_count` was off by one across an upgrade.

**Symptom.** 0.2.0 joined a stale fragment to a later datagram. The replay after the upgrade dropped it, so it was in no flow, and no `chunk` event counted it.

**Cause.** The [comparison](op5-upgrade-with-open-streams.md) ignored `chunk` events, so a packet that the two releases count in different chunks was counted twice or never.

**Fix.** The sink sums the differences of `packet_count` and `undecoded_packet_count` between the replayed and the stored results, keeps them in the checkpoint, and adds them to the next `chunk` events.

**Limit.** A stored count cannot be withdrawn. If only the new code decodes a packet, that counts in its flow too, and the stream's next undecoded packet is left out of the count instead, so
that the sum is right from then on. Its anomaly is still reported.

**Cost.** 16 bytes of checkpoint, as an appended field. A stream's lines are scanned until the difference is 0.

**Tests.** `test_fragment_that_only_the_replay_drops_counts_as_undecoded`, with data that 0.2.0 wrote, fails without the fix. `ReplayComparisonTest.PacketThatMovesToAnotherChunkCountsOnce` has both signs.
