# The controller ignored admission's overloads

**Found by** a model tester. During an overload of a stage, over 200 partition moves starved accepted chunks for 30 to 36 s. After a pause
of 3 s, an ingress node stayed a spare for 10 s while the others refused new streams for 17 to 28 s.

**Cause.** The controller knew an overload only from the delays of the logs.

**Fix.** For 2 s after an ingress shard reports a shortage in a later role, a role with capacity moves only the partitions of congested
or slow shards. A shortage of ingress itself starts the probe of a node that has failed for the first time.

In simulation the first scenario went from 218 moves and 29 s to 42 moves and 13 s; the rest is admission's part. In the second the spare
returned 0.15 s after it was up, and real processes stalled for 7.1 s.

The first test below was relaxed from no move to five for a while. In one of eight seeds, an ingress shard shed three partitions, which only the
exemption of congested shards allowed. Ingress now needs a lowered weight for that, and 16 seeds move nothing.

**Cost.** An imbalance of ingress or sink stays while a stage is overloaded.

**Tests.** `MoveRemedyTest.BalancingPausesWhileAStageIsOverloaded`,
`HolderHealthTest.SpareReturnsWhenAnotherNodeRefusesInputForLackOfItsOwnCapacity`.
