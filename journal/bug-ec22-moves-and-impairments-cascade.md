# Moves and impairments cascaded on 200 machines

**Found by** the runs in [scale](scale.md). They were not repeated, so only unit tests show these fixes.

| Defect | Fix | Cost | Test |
| --- | --- | --- | --- |
| Urgent stream moves had no budget: 800 to 2,800 per second | A shard sheds at most its whole demand per 4 s, unless it must become empty | Repeated excess is shed later | `MovePlannerTest.BudgetLimitsUrgentMovesUnlessTheShardMustBecomeEmpty` |
| Five nodes were impaired for delays under 65 ms, and their backfills delayed others | Below 100 ms only the weight falls, and planned moves take the load | Such a node empties more slowly | `HolderHealthTest.ShortDelayLowersAWeightButImpairsNoNode` |

**Open.** A heavy stream can stay longer on a slow ingress node, because it reports no lag for 30 s after a busy reply. The simulator confirms the missing report.
Other remedies then moved the stream within 10 s in every variant, so the lasting case of the large runs was not reproduced.

**Tried.** With 4 s instead of 30 s the lag is reported, but so is that of a stream that only catches up after its refusal, whose move would add a pause.
Single runs were too noisy to show a gain or a cost, so it was not adopted.

`KnownIssue.RecentlyRefusedHeavyStreamReportsItsSlowIngressNode` is expected to fail.
