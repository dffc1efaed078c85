# The figures of 0.2.0

They compare 0.2.0 with the baseline commit `335842a`, by [the manual's method](../docs/performance.md#hardware-and-method), with runs of 15 s for `kinsale` and its variants and ingress logs of at most 3 GiB.
[Capacity](capacity.md#fourth-measurement) has every run. The variants of `kinsale` use its topology, and scale 1 is 100,000 chunks per second in `small_chunks`.

## Capacity of 0.2.0

A round's capacity is the highest load, in steps of 10%, that passed all of the scenario's criteria. **Every target is missed.**

| Scenario | Capacity | Reference | Ratio | Target |
| --- | --- | --- | --- | --- |
| `kinsale` | 16.1 (16.1-17.7) Gb/s | Baseline: 19.5 (14.6-19.5) | 0.83 | 2 |
| `kinsale` with `--tls` | 10.0 and 8.3 Gb/s; none in one round | Without TLS | 0.62, 0.52 | 0.7 |
| `kinsale_all_payload`: reassembly forwards every payload byte, instead of 2% | 13.3 (12.1-14.6) Gb/s | | | |
| `kinsale_short_flows`: it forwards 40% | 4.2 Gb/s; none in two rounds | | | |
| `passthrough_64k`: checksum stages, 64 KiB chunks | 16.1 (16.1-16.1) Gb/s | Flink: 14.3 (13.6-15.4) | 1.1 | 2 |
| `passthrough_4m`: 4 MiB chunks | 16.1 (16.1-17.7) Gb/s | Flink: 6.9 (6.6-7.5) | 2.3 | 3 |
| Either of those two | | TCP chain: 27.8 (27.3-30.3) | 0.58 | 0.85 |
| `small_chunks`: 2 KB chunks | 418 (345-459) thousand/s | Baseline: 314 (236-314) | 1.3 | 2.5 |

Flink 2.2.0 runs four checksum stages over five TCP hops at its best settings, with no replication, durable sink or latency limit.
The TCP chain is ten chains of six hops with CRC-32C in each process.

- Above its capacity, `kinsale` mostly fails on busy replies, while its nodes use about half of the cores.
- **With TLS, short flows or all payload, the heaviest streams can miss the p99 limit even at 5 Gb/s.** Short flows were delivered in full up to
  11 Gb/s, the highest load tried, but that p99 was 115 to 222 ms in seven of eight runs. Six of twelve TLS runs were invalid, because the load
  generator was late.
- **Overload can stall a stream for over 10 s:** up to 23 s with TLS at 14 Gb/s. No run lost, repeated or changed a result.

With `--storage disk` on ext4, 1 GiB ingress logs and 4 Gb/s, the ingress of 0.2.0 takes 9.6 and 9.9 core-s/GB (two runs), against the baseline's
12.2 (12.1-13.2). The ratio of 0.8 **misses the target of 0.6**. Both runs exceeded the p99 limit, as did one of the baseline's three.

## Eager push

`bench/compare-eager-push` sends 4 MB chunks through four synthetic stages at light load.

| Measure | Current | Baseline | Target |
| --- | --- | --- | --- |
| `eager_latency`, p50 ms | 23.2 (22.7-29.0) | 22.9 (21.4-23.6) | 20: **missed** |
| The same with store-and-forward and static ports | 52.4 (50.4-52.6) | 51.4 (49.3-51.9) | 3 times eager push: **missed**, 2.3 |
| `transfer_wait`, share of latency without compute | 31% (28-33%) | 31% (31-32%) | 18%: **missed** |

## Commands

`bench/time-commands` gives wall time on a local cluster of 24 processes, with all files on tmpfs.

| Command | Input | Current, s | Baseline, s |
| --- | --- | --- | --- |
| `up` | A new cluster | 0.64 (0.55-0.75) | 0.54 (0.34-0.64) |
| `up` | A stopped cluster with 1.2 GB of results | 1.06 (0.93-1.08) | 0.93 (0.83-0.97) |
| `down` | That cluster | 0.05 (0.05-0.06) | 0.06 (0.06-0.06) |
| `send` | A 10 KB capture | 0.03 (0.03-0.04) | 0.02 (0.02-0.04) |
| `send` | A 2 GB file | 2.25 (1.90-2.57) | 2.28 (2.17-2.30) |
| `send` | The same file again | 0.47 (0.47-0.65) | 0.52 (0.49-0.59) |
| `send` | 2 GB on stdin, through the spool | 2.69 (2.31-3.00) | 2.64 (2.43-3.32) |
| `results` | 1,021,000 events, 1.1 GB | 0.59 (0.57-0.63) | 0.67 (0.61-0.69) |
| `export` to files | The same | 0.44 (0.35-0.49) | 0.43 (0.34-0.44) |

Export to PostgreSQL was measured [only up to the baseline](capacity.md#commands).

## Faults and overload

These are single runs of whole scenarios on another 32-vCPU VM, without link-time optimization. None lost, repeated or changed a result.

| Scenario | Event | Longest stall | Unaffected streams keep |
| --- | --- | --- | --- |
| `failover_storm` | One node of every role and the leader fail silently | 4.0 s | 100% |
| `peak_failure` | Silent failures at 72% load | 4.0 s | 93% |
| `kinsale` at about 70% of its capacity | One node of every role but the controllers fails silently | 3.6 s | At least 95% |
| `slow_of_three` | One node of three is very slow | 2.0 s | 100% |
| `stragglers` | 18 nodes are slow; two runs, of which one had too many partition moves | 1.7 s | 97% in that run |

The goal for a silent failure is 3 s. In `ingress_overload`, new streams raise the load to twice the capacity, and established streams
keep their p99 under 250 ms.
