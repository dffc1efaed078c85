# Generated scenarios stalled streams for over 10 s

**Found by** the simulator. All figures are simulated. The main tools were a table per second of one stream's route state, and a log of
its queue at every hop.

| Cause | How it showed | Fix | Test |
| --- | --- | --- | --- |
| Waiting channels were all woken for the same free memory, so they got equal parts of it whatever their weights | An elephant with a weight of 394 kB/s replayed at 50 kB/s | A woken excess channel holds one round's bytes until its producer has run | `FailoverOfEveryRoleUnderHighLoad` |
| Balancing towards the restarted nodes changed the primaries of streams that were still replaying | Stalls of two or three replays | Ingress reports the partitions with late results, and both roles keep them | The same, and `PartitionBalancerTest` |
| A stage node with 9% of its ports kept a small weight, so it did not count as lost, and admission kept headroom for another | New streams waited 16 s (seed 233), and 18 to 23 s in the reduction | Only a stage without slow nodes refuses a stream for over 4 s | `NewStreamsOpenBesideAStageNodeWithSlowPorts` |
| A replaced sink primary with 1% of its ports took seconds to close its routes | Seed 84 | Ingress reroutes when its map names another primary | None of its own |

In the reduction of seed 99, eight seeds stalled for 10.3 to 12.8 s before. With the first fix alone it was 6.9 to 13.0 s, with the second
alone 7.6 to 11.2 s (three seeds), and with both 6.5 to 8.7 s.

| Tried and dropped | Result |
| --- | --- |
| Keeping only partitions whose stream has had no result for 1 s | Mean 7.7 instead of 7.0 s |
| Moving late partitions whenever some shard has a far shorter delay | Mean 8.3 instead of 6.8 s |
| Declining planned moves of a stalled stream | No gain, and worse in an overload of the sink |
| A route timeout ten times as long | No gain |

**Cost.** A late partition is balanced only after it has caught up. The node protocol has three new fields.

## Open

- A sink that crashes while the other holder has 1% of its ports stalls for 10 to 11 s (seed 84): the only copy crosses that port. That is two
  faulty nodes in one role.
- In seed 265, a decoder whose CPU is 2.6 times slower uses 15 to 30% of its ports while the others' are full, and a stream stalls for 9.8 s. Why its weight is that low was not traced.
- About one scenario in six still misses the 80%. Only seed 2 was examined: the ports of a stage's survivors stay above 95% for 15 s.
  `KnownIssue.StreamsThatFourFaultsSpareKeepTheirThroughput` repeats it with further seeds until one misses, because a single run does so
  by chance.

## Result on fresh scenarios

Seeds 9,300,001 to 9,300,200 were run once, without their references, so the p99 was not judged. None stalls a stream for over 10 s; the longest
stalls are 9.9 and 9.7 s. 34 miss the 80%, and were not examined. None fails another criterion. Before these fixes, 3 of the seeds 1 to 120 exceeded
10 s, and 22 missed the 80%.

The elephants' p99 in `ingress_overload` (limit 250 ms) was 157 to 253 ms in five seeds before these fixes, and 164 to 472 ms after. One seed of each
five misses the limit, so no single fix could be blamed. Release 0.2.0 was not run for comparison.
