# Stage placement by capacity and delay

## Problem

The [earlier selector](node-selection.md) had a rule per failing run, restricted one node at a time, and tried a slow node
with customers' streams. `slow_of_three` stalled for 19 to 25 s, and `returning_node` moved 2,000 streams 10,000 times.
[The replacement](../docs/load-balancing.md) has one set of weights. Figures are single simulated runs unless stated.

## What drives placement

The losers are in `experiments/stage_placement`.

| Rule | `slow_of_three`: stall; unaffected share | `unequal_nodes`: p99; moves | `returning_node`: moves | `new_elephants`: p99; moves |
| --- | --- | --- | --- | --- |
| Equal bytes | 25.4 s; 0.29 | 55 ms; 3,622 | 969 | 38 ms; 415 |
| Capacity weights, moves only for a delay or a growing backlog | 15.0 s; 0.78 | 48 ms; 0 | 308 | 37 ms; 0, but an imbalance of 1.18 against a limit of 1.1 |
| **Chosen:** the same, plus budgeted moves for a lasting excess | 2.9 s; 0.90 | 39 ms; 0 | 968 | 38 ms; 415 |

The design asked for the second rule. It moves far less and has the same p99 in a healthy cluster, so the moves of
`new_elephants` buy only balance. It lost because it fails that scenario and `slow_of_three`; the cause of the latter was not examined.

## Steps, wrong guesses and regressions

| Observation | Cause | Change, and its effect |
| --- | --- | --- |
| `returning_node` kept a p99 of 881 ms | Probably: "largest first" among equal streams selects by flush phase, so the new node got one burst | Random order among similar rates: under 250 ms |
| A node 100 times slower was ejected three times | In an overload the weights became proportional, and its capacity was held before the average had fallen | Weights plan for at most 80% load, and slow filler caps a capacity: one ejection (measured together) |
| `stragglers` with only its stage faults: elephant p99 111 ms | One node's links never counted as congested | A margin of 5 instead of 10 ms: three seeds of three pass |
| Generated seed 17: elephant p99 5 s, and 8 s with that margin | The mean rate of a short congestion includes idle time, so ports of 47 Mb/s were estimated at 26, and the elephant kept moving | The peak rate, and no move for a link if other producers fill the ports: passes (measured together) |
| A stage call of 3 s failed its system test | By reading: the ejection after 0.5 s raced the watchdog's report, so the replay was not isolated | A silent shard gets twice the timeout, and a static assertion couples the two: passes |
| `heavy_streams` passed 4 of 10 new seeds | An elephant alone on a slow shard is larger than the shard's excess, so it never moved | It moves if it is twice the share: 10 of 10, of which three seeds were new |

Rejected on paper: a link's rate while it has a backlog as its capacity at any load. Small frames are limited by the round
trip, so the links with elephants would look fastest and attract more.

## Fixed or adaptive timeout

This comparison is inconclusive. With a whole cluster of real processes on one core, and no fault, both versions were simply
overloaded: stalls of 21.7 s (adaptive; the run was invalid) and 17.9 s (fixed; an older commit), and about 1,000 moves each.
Reroutes were not counted. The adaptive timeout stays because it is never shorter than the fixed one.

## Telling a slow link from a busy one

`slow_of_three` passed 6 of 10 seeds, and generated scenarios with busy stage ports failed without any fault. Switching the rules off, with
no fault and no admission, showed that they did the harm. Cells are the worst class's p99 in seconds for four generated seeds.

| Rules | 103 | 108 | 112 | 117 |
| --- | --- | --- | --- | --- |
| All | 20.8 | 4.7 | 16.4 | 4.3 |
| No ejection, limit or move for a link | 18.9 | 0.2 | 5.0 | 1.3 |
| Nor port capacities | 12.2 | 0.2 | 2.1 | 0.8 |
| Nor any move | 14.3 | 0.2 | 6.5 | 1.7 |

An elephant or a replay lengthens the queue of a healthy link. The producer moved the elephant, whose pause made its next queue longer, and
recorded a link capacity of 1 to 5 Mb/s on ports of 40. The steps below ran on the eight worst of seeds 101 to 124, without faults of
holders and without admission. The figure is the geometric mean of the p99 over its limit; each row adds to the previous one.

| Step | Mean | Seeds that pass |
| --- | --- | --- |
| Ingress measures the demand; a link is slow only if its rate under a backlog is below its demand or the usual link's load | 2.27 | 1 |
| Dropped: port capacities relative to the highest known one. The estimates vary by 40%, and the weights followed | 3.38 | 0 |
| Network delays instead of link queues, compared with those of the shard's other producers | 1.07 | 3 |
| A node's other shards make room for an elephant; a slow CPU matters less where ports limit; ejection needs a network delay; a port estimate rises while its delay is usual | 0.55 | 5 |
| The landed version, with the three fixes below | 0.60 | 5 |

- The rising estimate probed the slow nodes of `stragglers` with real streams: 118 and 411 moves in its last 10 s. It now rises only while the others have a queue.
- With two nodes per stage, filler for an ejected link starved an elephant that had not left it, for 7 s. A link with streams now gets no filler.
- False port estimates in a stage that was limited by its CPUs loaded the other shards to 100%. Ports are now never assumed to be faster than the CPUs.

Seed 102 refused new streams for the whole run, because slow CPUs had used the headroom for a failure. They now count as a part of that failure.

On real processes with oversubscribed cores, eight of ten decoders of `stragglers` had a port estimate, and only two had slow ports. A port estimate now needs
0.6 s of congestion, and small changes of a compute capacity are smoothed over 4 s. The gain of these two was not measured alone.

| Later finding | Change, and its effect |
| --- | --- |
| Seed 209: a stalled route made the only fast shard of two a suspect, so 53 streams went to one that was 25 times slower, and stalled for 20 s | A weight of zero now counts before a suspicion, and such a shard is ejected if its demand is three times its capacity: a stall under 10 s |
| Seed 215: all ports were full, so none had an estimate, and a slow CPU that could carry half as much got nothing | Long network delays count as a limit of the ports: the small streams' p99 fell from 7.7 to 1.1 s, and the elephants' from 9.7 to 7.7 s |
| The move of a lagging stream off its first hop also fired for queues in shared ports: 2 of the eight seeds passed instead of 5 | Such a queue now prevents it. Of the three seeds that it had broken, two pass again |

## Open

- `returning_node` passed its first three seeds. On later commits it passed 4 and then 1 of seeds 11 to 20: unaffected streams
  keep 0.68 to 0.79 instead of 0.8. In the seed that was examined the survivors were evenly loaded at 94%, which leaves less than
  the minimum share of replay.
- Generated seed 103 has ports and CPUs at 84%, and elephants of a third of a node. One that lags at the start never catches up.

## A returning node that looked idle

After light streams began to move before heavy ones, `failover_storm` failed on real processes: the restarted `decode` node got 1.6
times what its ports carry, and kept it. A log of its reports showed three defects.

| Defect | Change |
| --- | --- |
| Demand is the streams' rates times the shard's input ratio, which needs a second chunk of some stream. With a flush interval of 2 s, the node reported no demand for three rounds of moves. An elephant among the moved streams had hidden that | Producers apply the other shards' ratio |
| No stream had 1/400 of the excess, so the overloaded shard shed none | An urgent excess has no minimum |
| Restored checkpoints counted as input, so moves raised their target's demand | They are left out. This was found by reading, and not measured alone |

The return of the node gave a p99 above 1 s in four of five runs before, and below 150 ms in three of three after, with about 800 moves
instead of 3,000 to 4,000. I first switched off seven other changes one at a time in a simulated storm. All 96 finished runs passed,
because that shortened scenario had no returning node.
