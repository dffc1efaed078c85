# Moves and impairments cascaded on 200 machines

**Found by** the runs in [scale](../../scale.md). They were not repeated, so only unit tests show these fixes.

| Defect | Fix | Cost | Test |
| --- | --- | --- | --- |
| Urgent stream moves had no budget: 800 to 2,800 per second | A shard sheds at most its whole demand per 4 s, unless it must become empty | Repeated excess is shed later | `MovePlannerTest.BudgetLimitsUrgentMovesUnlessTheShardMustBecomeEmpty` |
| Five nodes were impaired for delays under 65 ms, and their backfills delayed others | Below 100 ms only the weight falls, and planned moves take the load | Such a node empties more slowly | `HolderHealthTest.ShortDelayLowersAWeightButImpairsNoNode` |

A heavy stream also stayed longer on a slow ingress node, because it reported no lag for 30 s after a busy reply. A plain 4 s instead was
tried first. It also reported a stream that only caught up after its refusal, whose move would add a pause. The reports now resume once a chunk, 4 s or more after the
last busy reply, shows that the stream has caught up. Test: `StallTest.HeavyStreamReportsItsSlowIngressNodeAfterAnOverload`.
