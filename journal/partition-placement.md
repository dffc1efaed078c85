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

## Limits

The model ignores differences among light partitions, which grow as streams get fewer. It balances shards, not nodes, and
assumes that shards are equal.
