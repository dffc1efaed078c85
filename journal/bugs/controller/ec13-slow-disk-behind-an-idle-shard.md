# A slow disk stalled streams if only one shard of its node had load

**Found by** the simulator: at ab4c5db, seed 27047665 stalls all six streams for over 10 s.

**Cause**, from that run's log. The backup's writes take 540 ms from 0.76 s on. Its shard 0 gets weight 0.04 at 2 s and 0.01 at 3 s. Shard 1
has no partition and keeps weight 1, so the node's mean stays above the limit for an impairment. The map never changes: the only
partition fills the log, and `Layout::has_room` refused a target that would be over 80% full.

**Fix.** The mean counts only shards that have load or a lowered weight. The copy of a very slow shard only has to fit into its target.

**Cost.** A node is impaired for one slow shard while its others are idle.

**Tests.** `SlowShardTest`, `PlacementTest.CopyThatNearlyFillsAVerySlowShardMovesToAnEmptyOne`.
