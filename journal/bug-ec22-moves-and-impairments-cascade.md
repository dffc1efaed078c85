# Moves and impairments cascaded on 200 machines

**Found by** the runs in [scale](scale.md). They were not repeated, so only unit tests show these fixes.

| Defect | Fix | Cost | Test |
| --- | --- | --- | --- |
| Urgent stream moves had no budget: 800 to 2,800 per second | A shard sheds at most its whole demand per 4 s, unless it must become empty | Repeated excess is shed later | `MovePlannerTest.BudgetLimitsUrgentMovesUnlessTheShardMustBecomeEmpty` |
| Five nodes were impaired for delays under 65 ms, and their backfills delayed others | Below 100 ms only the weight falls, and planned moves take the load | Such a node empties more slowly | `HolderHealthTest.ShortDelayLowersAWeightButImpairsNoNode` |

**Open.** A heavy stream stays longer on a slow ingress node, because it reports no lag for 30 s after a busy reply. In the simulator its lag is reported
after 7 s, and it is 1.5 s behind when a stream that was never refused has caught up. A node that is slow enough to fail a probe is left at once.

**Failed.** With 4 s instead of 30 s, the lag is reported 4 s sooner. But a stream that only catches up after a refusal then reports lag too, and the
[ingress CPU overload](bug-ec23-ec24-ingress-capacity.md) had 576 instead of 435 moves and a stall of 20 instead of 16 s (one seed each). Not adopted.

`KnownIssue.RecentlyRefusedHeavyStreamLeavesASlowIngressNode` is expected to fail.
