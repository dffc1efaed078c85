# A producer's subset of a stage could lie on one node

**Found by** a model tester: with stage nodes of 16 and 4 shards, a drain never ended, and a crash without a controller stalled
half of the streams.

**Cause.** The subset is a window of a list that ends with the larger node's shards, and counted draining nodes.

**Fix.** A subset is extended until it has two nodes that are up.

**Cost.** Up to two more links per producer.

**Tests.** `StagePartitionTest.EveryProducerHasASecondNodeOfALargeUnequalStage`.
