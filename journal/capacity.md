# Capacity

## Problem

The main job should carry 30 Gb/s on 32 cores, and 60 as the goal. These runs compare `49e8c4b` with the `baseline` tag
(`8ce7718`) on an otherwise idle 32-vCPU VM, with logs on tmpfs. Both used the scenarios and topologies of `49e8c4b`, in
three alternating rounds. The scale went up after a pass and down after a failure. The method is in
[performance](../docs/performance.md).

## Starting figure

**About 5 Gb/s.** On a shared machine the baseline passed `kinsale` at scale 0.5 and failed at 1.0. Here it passed no
run: all three were invalid, because its load generator's p99 scheduling delay exceeded 10 ms. So the ratio of 2.4 is
approximate. The baseline used 18 cores at every load.

## Runs

Latency is p50/p99/p99.9 in ms; "inf" means chunks without a result. Cores are ingress, reassembly, decode, feature
extraction, classification and sink. "Lost" is `lost_chunk_count`: acknowledged, with no result at the drain timeout.

| Round | `kinsale`, scale | Mb/s | Latency | Elephant p99 | Core-s/GB | Cores | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Baseline, 0.8 | 3,213 | 3,396/inf/inf | inf | 44.8 | 9.1 2.3 1.4 1.1 1.1 2.7 | Invalid; 943 lost, 178 incorrect, 37,388 unanswered, 54% busy, 40 s stall |
| 2 | Baseline, 0.62 | 6,194 | 16.7/52.3/77.3 | 128 | 23.4 | 7.7 2.9 1.6 1.3 1.2 3.2 | Invalid; elephant p99 |
| 3 | Baseline, 0.48 | 4,802 | 12.1/40.8/59.5 | 103 | 30.3 | 7.6 2.7 1.7 1.4 1.3 3.3 | Invalid; elephant p99 |
| 1 | 2.0 | 13,353 | 429/14,809/inf | inf | 11.8 | 9.5 4.0 1.4 0.9 1.0 2.6 | Invalid; 552 lost, 12 unanswered, 1.2% busy, 32 s stall |
| 1 | 1.7 | 16,619 | 70.8/355/2,183 | 9,863 | 9.5 | 9.9 3.9 1.3 0.9 0.9 2.5 | Failed: both p99 limits |
| 2 | 1.42 | 14,233 | 12.3/52.8/94.9 | 156 | 9.9 | 8.8 3.3 1.2 0.8 0.9 2.4 | Failed: elephant p99 |
| 3 | 1.3 | 13,026 | 11.4/38.6/67.2 | 107 | 10.4 | 8.5 3.1 1.1 0.8 0.9 2.4 | Failed: elephant p99 |
| 2 | 1.18 | 11,802 | 9.4/23.8/43.5 | 77.6 | 10.6 | 7.6 2.8 1.1 0.8 0.8 2.2 | Passed |
| 3 | 1.18 | 11,813 | 9.5/24.0/40.0 | 67.1 | 10.6 | 7.7 2.8 1.1 0.8 0.8 2.2 | Passed |
| 3 | 1.18 | 11,806 | 9.6/24.7/41.7 | 69.1 | 10.7 | 7.7 2.9 1.1 0.8 0.8 2.3 | Passed |

| Round | Passthrough, scale | Mb/s | Latency | Core-s/GB | Cores | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 64 KiB, 1.8 | 9,169 | 8,526/inf/inf | 20.3 | 10.3 3.3 3.2 3.1 1.8 1.3 | Invalid; 4,451 lost, 6,738 unanswered, 65% busy, 24 s stall |
| 3 | 64 KiB, 1.6 | 12,482 | 1,457/10,868/13,877 | 16.5 | 10.6 3.7 3.7 3.4 1.9 2.0 | Failed: 3.6% busy, 16 s stall |
| 2 | 64 KiB, 1.44 | 14,397 | 11.5/28.9/37.9 | 10.5 | 9.0 2.3 2.2 2.2 1.2 1.7 | Passed |
| 3 | 64 KiB, 1.44 | 14,400 | 12.1/30.5/38.4 | 10.9 | 9.4 2.5 2.3 2.2 1.3 1.8 | Passed |
| 3 | 64 KiB, 1.44 | 14,396 | 13.1/37.2/50.4 | 11.4 | 9.9 2.6 2.3 2.3 1.3 1.9 | Passed |
| 1 | 64 KiB, 0.5 | 4,996 | 5.0/11.1/15.0 | 14.2 | 4.0 1.0 1.0 1.0 0.7 1.0 | Passed |
| 2 | 64 KiB, 0.5 | 4,995 | 4.9/10.4/16.9 | 14.0 | 4.0 1.0 1.0 1.0 0.7 1.0 | Passed |
| 3 | 64 KiB, 0.5 | 4,995 | 4.8/11.0/18.8 | 13.7 | 3.9 0.9 0.9 0.9 0.6 1.0 | Passed |
| 1 | 4 MiB, 2.8 | 9,451 | 14,935/inf/inf | 18.3 | 11.2 2.9 2.8 2.7 1.4 0.4 | Failed: 2 lost, 236 unanswered, 68% busy, 29 s stall |
| 2 | 4 MiB, 2.2 | 11,431 | 7,286/14,734/16,626 | 15.8 | 11.5 3.1 2.9 2.8 1.4 0.4 | Failed: 26% busy, 21 s stall |
| 3 | 4 MiB, 1.8 | 14,346 | 1,695/8,485/11,606 | 13.1 | 10.6 3.5 3.5 3.3 1.6 0.5 | Failed: 14% busy, 13 s stall |
| 3 | 4 MiB, 1.44 | 14,504 | 23.6/67.7/78.8 | 6.5 | 4.9 1.8 1.8 1.8 0.9 0.3 | Passed |
| 1 | 4 MiB, 0.5 | 4,945 | 11.9/23.7/27.9 | 6.1 | 1.6 0.5 0.5 0.5 0.3 0.1 | Passed |
| 2 | 4 MiB, 0.5 | 4,949 | 12.7/25.8/34.4 | 6.6 | 1.7 0.6 0.6 0.5 0.3 0.1 | Passed |
| 3 | 4 MiB, 0.5 | 4,949 | 12.8/27.8/33.8 | 6.6 | 1.7 0.6 0.6 0.6 0.3 0.1 | Passed |
| 1 | 2 KB, 0.2 | 1,684 | 274/2,427/2,940 | 82.6 | 9.3 1.4 1.2 1.2 1.0 3.0 | Failed: p99, throughput |
| 2 | 2 KB, 0.14 | 1,399 | 11.7/134/189 | 84.4 | 7.8 1.2 1.1 1.0 0.9 2.6 | Failed: p99 |
| 3 | 2 KB, 0.1 | 1,000 | 7.3/25.9/34.1 | 96.1 | 6.0 1.0 1.0 0.9 0.8 2.1 | Passed |

## What the runs show

- Ingress is the bottleneck: half of the CPU, and near one core per shard in the overloaded runs. More ingress shards
  were not tried.
- **Throughput collapses beyond capacity.** With 4 MiB chunks, offering 18, 22 and 28 Gb/s delivered 14.3, 11.4 and 9.5,
  at two to three times the cost per byte, with stalls beyond 10 s. The cause is not known.
- Three overloaded runs of `49e8c4b` ended with acknowledged chunks that had no result after the 12 s drain timeout.
  Whether they would have arrived later was not checked. None had a wrong, duplicated or reordered result.

## Wrong guesses and failures

- `kinsale` had passed at scale 1.6 with 14 cores on a shared machine, so the search started at 2.0. That did not
  reproduce. The first probes were spent on overload, which left one passing run each for 4 MiB and 2 KB chunks.
- The vCPUs waited for the host for 177, 6 and 43 s in total in the three rounds of `49e8c4b`, so round 1 is pessimistic.
- A bug in the measurement script discarded Flink's output in every round and skipped the TCP chain and Suricata. The
  peers' figures in the manual are therefore from earlier runs.
