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

## Open

- `returning_node` passed its first three seeds. On later commits it passed 4 and then 1 of seeds 11 to 20: unaffected streams
  keep 0.68 to 0.79 instead of 0.8. In the seed that was examined the survivors were evenly loaded at 94%, which leaves less than
  the minimum share of replay.
- With the real stages at 10 Gb/s, a silent failure of one node per role stalled streams for 4.7 s, and the others kept 0.33
  (real processes, one run).
- `slow_of_three` passed 9 and then 5 of seeds 11 to 20, with unaffected shares down to 0.36. The decline was not bisected. In two seeds a producer also ejected healthy, busy survivors.
