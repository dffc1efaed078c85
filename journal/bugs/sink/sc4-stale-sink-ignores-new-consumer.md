# SC4: a sink deleted a new consumer's unread results

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** With one sink cut off from the controllers and a retention time near 0, a consumer got 85 of the 100 results that were sent
after `consumer create` had succeeded.

**Cause.** The request succeeded once most holders had saved the map. The other sink stayed primary for 1 to 2 s, and trimmed what the
consumers of its old map had committed.

**Fix.** `create_consumer` also waits until the primary of each active sink partition reports that map in a heartbeat, or has been replaced.
A first attempt skipped primaries that are marked down, but their replacement follows in a later map.

**Cost.** The request takes one heartbeat longer, and waits for a failover.

**Test.** `SinkPartitionTest.ConsumerIsNotCreatedWhileAPrimaryLacksIt`.
