# Partition placement and moves

## Problem

A hash puts 40 elephants on 24 ingress nodes unevenly. In `skew.json` a node's small streams give 175 Mb/s and an elephant
45, so three elephants make 1.24 times the mean: no node may be the primary of more than two. A primary transmits each byte
twice, and every holder receives it once, so both directions need a balance.

## Options

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| What is balanced | One weight per partition for counts and bytes. A single fast stream would then push thousands of idle partitions off its node. | Counts move only light partitions. Bytes move only heavy ones. |
| A shard's load | Its measured total: flush timers make that noisy, and it lags behind each move. | The smoothed rates of its heavy partitions, plus one mean rate for each other partition. |
| The move for bytes | Swaps alone: both holders may be full. | A swap if it helps; otherwise the backup moves, and a later round swaps. |
| The state of a move | A table in the leader, which a new leader lacks. | The order of the holders: the third replaces the second. |
| Backups per primary | Every other shard: 59 links at 60 nodes, each with small writes. | About 16. |

## Results

`tests/controller/placement_test.cpp` models `skew.json` with exact rates and instant backfill. For 20 seeds, moves stop
within 10 rounds, with both directions under 1.15 times the mean.

One run on real processes, with `skew.json` scaled to a tenth (25 Mb/s ports, 2,996 small streams). The machine had a load
average of about 55, and the runner marked the run invalid for its scheduling delay. The busiest ingress node against the
mean, over 4 s windows:

| Window starts at | 2 s | 4 s | 6 s | 8 s | 10 s | 12 s |
| --- | --- | --- | --- | --- | --- | --- |
| Transmit | 1.47 | 1.27 | 1.20 | 1.14 | 1.29 | 1.16 |
| Receive | 1.29 | 1.18 | 1.10 | 1.11 | 1.17 | 1.10 |

Single ports were at 1.25 to 1.50 from 6 s on, so that run missed the criterion of 1.25.

## Ports at 85%

The design above left `skew.json` at 1.7 times its load with ingress nodes at 1.11 to 1.13 times the mean, which is
saturation, and an elephant p99 of 13 s. Forty elephants on 24 nodes give 1.06 at best. The light partitions' bytes, which
the model took as equal, add a standard deviation of about 3%. So both rejections in the table had to be partly undone.

| Step | Result |
| --- | --- |
| Every partition's rate is reported. Light ones move too, after the heavy ones, from 3% above the mean. | Simulated: ingress nodes at 1.02 to 1.04, busiest port 1.096 from 5 s on, and the last move at 22 s. |
| Counts move only towards shards below the mean bytes | Added with the first step, by reasoning: the two balancers would undo each other. |
| Ring placement, with 8 followers instead of 16, and light moves only to shards below the mean | The model stuck at 1.07 in 1 of 8 seeds: all of a shard's neighbors were above the mean. They may now pass load along. |
| A checkpoint every MiB and 100 ms if the state is under 0.5% of that | Meant to shorten the replay after a swap, and the backfill. Not measured alone. |

With every ingress shard out of CPU (`kinsale` at twice its load), these rules produced 20 map versions per second, and
the backfill halved the throughput. Moves for bytes now pause while most shards are saturated. Only the model tests that.

Rejected by reasoning:

- **Light partitions first.** They need no backfill and pause no elephant. But they cost more CPU per byte, so a node that
  traded them for four elephants would unbalance an ingress role that is limited by CPU.
- **Trimming the sink.** A sink move reroutes every stream of the partition, and an elephant's results may be light.
- **A checkpoint before a swap.** It needs the intent in the map. Without it, a swap replays a stream's input since its
  last checkpoint, which is long for an elephant with large state.

The full scenario on real processes is limited by the machine. A third of it uses 11 to 13 cores and settles with the
busiest port at 1.04 to 1.05. The whole gets 24 to 27, its elephants stay seconds behind, and their catching up looks like
changing load, so moves never stop. Four runs as the code changed gave 1.12, under 1.10, 1.22 and 1.16 from 10 s on; the
last two, which also had busy replies, followed a change to the transport's batching.

## Limits

It balances shards, not nodes, and assumes that ingress shards are equal.

## Moves that did not end

Among 60 ingress nodes an elephant is 45% of a shard's load, and a light partition 1.5%. The model of
`placement_test.cpp` reproduces the moves. "Late" delays a random part of each flush by one round, as a busy machine does.
Partition changes per second from 120 to 240 s, with one seed:

| Change, alone | 60 nodes | 60, late | 120, late |
| --- | --- | --- | --- |
| None | 23 | 78 | 256 |
| No zero tolerance for an underloaded shard | 0 | 54 | 224 |
| Counts fill a shard to 90% of the mean bytes, not 99% | 22 | 0.4 | 187 |
| A heavy partition counts with its smoothed rate, within 0.9 to 1.5 times its recent one | 6 | 10 | 54 |
| Each round of moves after the fourth adds 1% to the shard's tolerance | 0.9 | 17 | 45 |
| Chosen: all four, with 95%, 1 to 1.5, and 2% | 0 | 0.8 | 8 |

So the suspect explained only the case without noise. With noise, a shard whose elephant was late looked empty, got
partitions for counts, and then shed them again. In the simulator, 60 ingress nodes made 283 moves from 18 to 45 s before,
and 4 after. The busiest node went from 1.07 to 1.08 times the mean.

What failed:

- **A backoff from the first detection, or a lower estimate for a rising rate,** missed the 2 s for a new elephant in 8 to 13
  of 20 seeds. The chosen rules at first missed it in 4 of 120, against 1 before: the elephant's new shard needed another
  0.75 s to be detected. It now counts as overloaded at once, and none of 120 missed.
- **A backoff by the time spent overloaded** would also grow while moves are paused, so it counts moves.
- **Without the zero tolerance, a joined node** got 0.79 of its share in some seeds. It is back for 15 s after a join.
