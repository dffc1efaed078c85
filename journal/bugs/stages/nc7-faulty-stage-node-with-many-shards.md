# Streams never left a faulty stage node with more than six shards

**Found by** a model tester: beside a node with eight shards that was cut off from the next stage, or lacked its plugin, up to 7 of 48
new streams had no result for 45 s.

**Cause.** A stream avoided only the last six shards at which it had failed. The faulty node's other shards had the least load.

**Fix.** With more than one suspect, `choose_shard` avoids whole nodes. If every node has a suspect, it takes the one that failed longest
ago. A shard that reaches no next hop says so in its load report, and gets no weight.

**Not chosen.** A missing plugin is not in the load report: only a route makes a shard call the factory again, so it would never return.

**Cost.** A stream can fail twice on a node without its plugin before it leaves.

**Tests.** `StagePlacementTest.RepeatedFailuresAvoidEveryShardOfTheLatestSuspectsNode`, `UnusableStageNodeTest`.
