# Capacity

## Problem

The main job should carry 30 Gb/s on 32 cores, and 60 as the goal. There were four measurements; the manual has
[the fourth](#fourth-measurement). The first compared `49e8c4b` with the `baseline` tag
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
  second measurement has the peers.

## Second measurement

This followed [the data path changes](data-path-cost.md): `2119c8b` with the build options and topologies of `2f34b5a`, on
another VM of the same type, with logs on a tmpfs with huge pages. Each of three rounds ran the TCP chain, Flink and the
baseline, then eagerpipe. The scale rose 12% after a pass, fell 15% after a failure, and then bisected. Within 10% of a
failure, the highest passing scale was repeated, and lowered by 8% if it failed.

Each peer figure is the median of three consecutive windows. Pairs are 64 KiB and 4 MiB records.

| Round | TCP chain, Gb/s; core-s/GB | Flink, Gb/s | Flink at 5 Gb/s: p50 ms | p99 ms | Core-s/GB | vCPUs' wait for the host: peers, eagerpipe |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 26.2; 7.7 | 13.1, 7.0 | 5.3, 46 | 16.4, 73 | 28.7, 19.2 | 213 s, 116 s |
| 2 | 29.2; 7.9 | 14.5, 8.4 | 4.9, 39 | 14.3, 55 | 26.3, 16.6 | 36 s, 147 s |
| 3 | 25.9; 9.2 | 15.5, 6.7 | 6.9, 72 | 23.4, 121 | 38.2, 25.8 | 4 s, 86 s |

The runs are in the order of execution, because the outcome depended on the time more than on the load. "Generator" is its
cores and its p99 scheduling delay in ms. Every failed run missed a p99 limit; the last column has the other main criteria.

| Round | Scenario, scale | Mb/s | Latency | Elephant p99 | Core-s/GB | Cores | Generator | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Baseline `kinsale`, 0.45 | 4,500 | 7.09/30.1/45.7 | 68.8 | 32.3 | 7.2 2.7 1.8 1.5 1.4 3.4 | 2.2; 9.16 | Passed |
| 1 | `kinsale`, 2.0 | 12,346 | 632/25,147/inf | inf | 13.8 | 11.4 4.2 1.0 0.8 0.9 2.2 | 6.3; 20.6 | Invalid: 809 lost, 55 incorrect, 232 unanswered, 39.2 s stall, 23% busy |
| 1 | 64 KiB, 2.2 | 11,164 | 11,576/inf/inf | | 16.6 | 9.9 3.4 3.2 3.0 1.7 1.4 | 6.3; 8.53 | Failed: 9,771 lost, 2 incorrect, 6,204 unanswered, 29.1 s stall, 67% busy |
| 1 | 4 MiB, 3.2 | 9,784 | 17,634/inf/inf | | 18.6 | 10.2 3.4 3.3 3.2 1.6 0.5 | 4.9; 4.98 | Failed: 91 lost, 217 unanswered, 29.1 s stall, 78% busy |
| 1 | 2 KB, 2.2 | 3,604 | 33.2/62.2/84.8 | | 41 | 7.1 1.3 1.3 1.3 1.3 5.9 | 3.6; 1.33 | Passed |
| 1 | 64 KiB, 0.5 | 4,997 | 4.8/8.79/11.6 | | 12.4 | 3.3 0.9 0.9 0.9 0.6 0.9 | 1.1; 0.63 | Passed |
| 1 | 4 MiB, 0.5 | 4,774 | 11.2/22.4/34 | | 6.4 | 1.5 0.5 0.5 0.5 0.3 0.1 | 0.4; 0.89 | Passed |
| 1 | `kinsale`, 1.7 | 17,054 | 27.5/53.8/72.7 | 83.9 | 8.19 | 8.7 3.8 1.0 0.8 0.8 2.0 | 3.5; 1.57 | Passed |
| 1 | 64 KiB, 1.87 | 11,792 | 2,462/19,275/inf | | 15.8 | 10.1 3.4 3.1 2.9 1.7 1.5 | 5.8; 5.94 | Failed: 41 lost, 32 unanswered, 24.9 s stall, 51% busy |
| 1 | 4 MiB, 2.72 | 12,004 | 9,791/inf/inf | | 16.2 | 10.5 3.8 3.6 3.5 1.7 0.5 | 3.7; 3.64 | Failed: 170 lost, 4 incorrect, 223 unanswered, 27.3 s stall, 56% busy |
| 1 | 2 KB, 2.46 | 4,028 | 34.9/52.6/62.7 | | 38.2 | 7.4 1.3 1.4 1.4 1.4 6.2 | 3.7; 1.35 | Passed |
| 1 | `kinsale`, 1.84 | 18,515 | 23.8/53.7/109 | 96.6 | 7.59 | 8.8 3.9 1.1 0.8 0.8 2.0 | 3.5; 1.05 | Passed |
| 1 | 64 KiB, 1.59 | 15,895 | 25.6/76.2/127 | | 9.3 | 8.2 2.4 2.3 2.3 1.4 1.7 | 3.0; 0.87 | Passed |
| 1 | 4 MiB, 2.31 | 14,003 | 5,179/15,979/19,589 | | 14.4 | 10.5 4.0 3.8 3.9 1.9 0.6 | 3.4; 3.85 | Failed: 21.3 s stall, 21% busy |
| 2 | Baseline `kinsale`, 0.55 | 5,510 | 4.62/17.9/26.8 | 44.5 | 28.2 | 7.8 2.9 1.8 1.6 1.5 3.6 | 2.3; 3.96 | Passed |
| 2 | `kinsale`, 1.84 | 18,515 | 23.5/46.8/89 | 79.1 | 7.56 | 8.7 3.8 1.1 0.8 0.8 2.0 | 3.5; 1.12 | Passed |
| 2 | 64 KiB, 1.72 | 17,180 | 44.6/937/1,845 | | 9.87 | 8.9 3.0 2.9 2.7 1.4 1.8 | 3.4; 1.43 | Failed |
| 2 | 4 MiB, 1.96 | 15,788 | 1,627/6,418/8,092 | | 13.3 | 10.4 4.4 4.2 4.3 1.9 0.6 | 3.1; 2.88 | Failed: 11.4 s stall, 0.94% busy |
| 2 | 2 KB, 2.76 | 4,522 | 37.4/60/75.7 | | 36.2 | 7.8 1.4 1.4 1.4 1.5 6.7 | 3.8; 1.42 | Passed |
| 2 | 64 KiB, 0.5 | 4,997 | 4.88/10.1/14 | | 12.4 | 3.3 0.9 0.9 0.9 0.6 0.9 | 1.1; 0.63 | Passed |
| 2 | 4 MiB, 0.5 | 4,774 | 11.8/22.9/30.1 | | 6.77 | 1.6 0.6 0.6 0.5 0.3 0.2 | 0.4; 0.95 | Passed |
| 2 | `kinsale`, 1.84 | 15,659 | 209/2,884/12,564 | 21,414 | 11 | 11.5 4.6 1.0 0.8 0.8 2.3 | 4.5; 6.84 | Failed: 15 s stall, 2.5% busy |
| 2 | 64 KiB, 1.59 | 9,138 | 4,671/inf/inf | | 19.9 | 9.5 3.2 3.1 3.0 1.8 1.4 | 5.9; 7.36 | Failed: 3,359 lost, 28 incorrect, 2,681 unanswered, 27.2 s stall, 58% busy |
| 2 | 4 MiB, 1.67 | 12,326 | 1,712/10,689/11,693 | | 15.8 | 10.2 3.8 3.6 3.7 1.9 0.6 | 3.1; 4.48 | Failed: 12.4 s stall, 5.3% busy |
| 2 | 2 KB, 3.09 | 4,477 | 695/12,229/14,661 | | 39.9 | 8.7 2.0 1.8 1.7 1.6 6.1 | 4.9; 2.92 | Failed: 16.1 s stall, 18% busy |
| 2 | `kinsale`, 1.7 | 12,809 | 305/12,922/21,329 | 28,573 | 13.6 | 11.6 4.3 1.1 0.8 0.9 2.4 | 5.6; 2.94 | Failed: 26.5 s stall, 11% busy |
| 2 | 64 KiB, 1.46 | 10,610 | 2,128/9,279/11,039 | | 17.6 | 10.2 3.2 3.1 2.9 1.7 1.7 | 4.7; 8.96 | Failed: 14.2 s stall, 20% busy |
| 2 | 4 MiB, 1.42 | 14,292 | 27.2/152/207 | | 7.24 | 5.2 2.0 2.0 2.0 1.0 0.4 | 1.5; 1.33 | Passed |
| 3 | Baseline `kinsale`, 0.65 | 6,504 | 7.33/39.2/101 | 96.6 | 25.2 | 8.4 3.1 1.9 1.6 1.5 3.7 | 2.5; 5.4 | Passed |
| 3 | `kinsale`, 1.56 | 15,406 | 166/2,043/6,871 | 15,672 | 12.3 | 12.6 4.9 1.2 0.9 0.9 2.6 | 4.6; 3.53 | Failed: 10.8 s stall, 1.4% busy |
| 3 | 64 KiB, 1.34 | 9,600 | 2,176/14,544/17,335 | | 19.7 | 10.1 3.4 3.1 3.0 1.7 1.6 | 3.7; 71 | Invalid: 19.8 s stall, 31% busy |
| 3 | 4 MiB, 1.42 | 14,149 | 213/968/1,091 | | 11.7 | 7.8 3.5 3.4 3.4 1.5 0.6 | 2.5; 6.33 | Failed |
| 3 | 2 KB, 2.76 | 4,446 | 268/749/930 | | 45 | 9.0 2.0 2.0 2.0 2.0 7.8 | 3.9; 3.59 | Failed |
| 3 | 64 KiB, 0.5 | 4,997 | 5.78/12.1/22.6 | | 14 | 3.8 1.0 1.0 1.0 0.7 1.0 | 1.2; 0.66 | Passed |
| 3 | 4 MiB, 0.5 | 4,765 | 16.3/46/65.6 | | 9.17 | 2.0 0.8 0.8 0.8 0.4 0.2 | 0.6; 1.12 | Passed |
| 3 | `kinsale`, 1.44 | 14,975 | 24.6/836/2,245 | 4,308 | 9.62 | 8.9 3.9 1.1 0.8 0.9 2.1 | 3.6; 2.4 | Failed: 0.73% busy |
| 3 | 64 KiB, 1.23 | 12,302 | 14/25.4/30.6 | | 8.84 | 6.0 1.7 1.7 1.6 1.0 1.3 | 1.9; 0.6 | Passed |
| 3 | 4 MiB, 1.31 | 12,677 | 214/1,723/2,372 | | 12.8 | 7.8 3.3 3.2 3.2 1.6 0.5 | 2.4; 6.74 | Failed |
| 3 | 2 KB, 2.46 | 3,472 | 1,083/12,262/16,076 | | 50.8 | 8.8 2.0 1.8 1.6 1.6 5.7 | 4.6; 3.75 | Failed: 17 s stall, 15% busy |
| 3 | `kinsale`, 1.32 | 13,563 | 71.3/624/1,796 | 6,440 | 12.2 | 10.6 4.3 1.2 0.9 0.9 2.4 | 3.5; 43.4 | Invalid |
| 3 | 64 KiB, 1.23 | 10,866 | 143/4,595/6,142 | | 13.5 | 8.2 2.7 2.3 2.1 1.2 1.5 | 2.3; 6.96 | Failed: 4.2% busy |
| 3 | 4 MiB, 1.21 | 12,283 | 59.1/402/594 | | 9.82 | 5.8 2.3 2.4 2.5 1.1 0.4 | 1.7; 2.96 | Failed |
| 3 | `kinsale`, 1.29 | 12,727 | 42.3/560/1,808 | 4,495 | 12.3 | 10.0 3.9 1.1 0.8 0.9 2.4 | 3.6; 34.2 | Invalid |
| 3 | `kinsale` with two nodes killed, 1.29 | 12,833 | 59.7/451/2,070 | 6,387 | 12.9 | 10.5 4.1 1.2 0.9 1.0 2.5 | 3.6; 72 | Invalid: 4.65 s stall |

### What these runs show

- **The peak rose, but no capacity was established.** `kinsale` passed at 18.4 Gb/s twice, at 7.6 core-s/GB against 10.6 at
  11.8 Gb/s before; a higher load also spreads the cost per chunk over more bytes. 2 KB chunks rose from 61,000 per second to
  276,000. The passthrough scenarios barely changed. The VMs differ, and the two versions did not run in alternation.
- **From the middle of round 2, 18 of 20 runs above the light load failed**, many below a load that had passed.
  The VM was slower in round 3: at 5 Gb/s, Flink's cost per byte was 33% to 56% higher than in the other rounds, and
  eagerpipe's 13% to 43%. But Flink's 64 KiB throughput was highest then, so the VM may not be the whole cause. Huge pages
  are another candidate: each run allocates up to 100 GiB of logs on a 125 GiB machine. Neither was tested alone.
- **Throughput still collapses beyond capacity** when all roles share 32 cores. With 4 MiB chunks, offering 19.6, 23.1, 27.2
  and 32 Gb/s delivered 15.8, 14.0, 12.0 and 9.8, with stalls of 11 to 29 s. At one load, 15.9 Gb/s of 64 KiB chunks, one run
  passed at 9.3 core-s/GB and one delivered 9.1 Gb/s at 19.9.
- Six runs ended with lost and unanswered chunks, and four of them with incorrect results. No run without unanswered chunks had
  an incorrect result, which fits results whose acknowledgment was outstanding. The histories were not kept, so that is unproven.

### Wrong guesses in this measurement

- The starting scales were too high. `passthrough_4m` had once delivered 24 Gb/s on another machine, but needed six
  runs to reach a passing load.
- The search assumed a constant machine speed. Alternating with a fixed reference load would have separated the VM's speed from
  eagerpipe's. The 70% runs came last, when every `kinsale` run failed, and are invalid.
- The baseline passed all three runs, so its capacity is at least 6.5 Gb/s, not about 5. Its elephant p99 was 97 ms there.

## After the timer change

`kinsale` at `0ea6702`, alternating within each pair of rows, on two more VMs with logs on a tmpfs with huge pages. The TCP chain
carried 26 to 31 Gb/s on the second. The first run on each VM was invalid, because the load generator was late.

| Variant | Passed | Delivered Gb/s | Elephant p99 ms | Core-s/GB |
| --- | --- | --- | --- | --- |
| 18.4 Gb/s for 20 s | 0 of 3 | 15.1, 18.1, 17.8 | Over 10,000 | 12.2, 10.2, 10.6 |
| The same, heap without huge pages | 0 of 3 | 16.9, 15.9, 17.7 | Over 10,000 | 11.0, 11.6, 10.8 |
| 12.5 Gb/s | 1 of 3 | 12.7, 12.5, 12.6 | 157, 96, 130 | 10.2, 10.4, 10.5 |
| 15 Gb/s | 1 of 3 | 15.1, 15.6, 15.3 | 88, 2,383, 2,869 | 8.7, 10.0, 9.7 |

I suspected that huge-page faults stall in memory compaction. The kernel counted no such stall, and the heap's huge pages gain 4%,
which is within the runs' range. At 15 Gb/s the nodes and the generator use only 18 to 22 of 32 cores, so those failures are
not explained by the total CPU time. The vCPUs waited 13 to 48 s per run for the host. Whether such a pause, the heavier
warm-up or partition moves start the backlog is not known. No run had an incorrect result.

## Third measurement

This followed [the page fault changes](data-path-cost.md#third-pass-page-faults-and-saturation), on fresh VMs of the same type,
with a new tmpfs for each run. Each search moved one step of about 10% after a run, until a scale had passed three runs of three,
and then repeated the scale above it. Runs are in the order of execution. Every failed run missed a p99 limit. No run had a lost,
duplicated, reordered, incorrect or unanswered chunk.

### First VM: `ea901cd`

The TCP chain carried 29.3, 29.3 and 27.6 Gb/s. The vCPUs waited 24 s in total for the host.

| Scenario, scale | Mb/s | Latency | Elephant p99 | Longest stall, s | Core-s/GB | Cores | Generator | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shortened `kinsale`, not counted, 1.5 | 15,118 | 15/28.9/40.6 | 54.3 | 0.242 | 7.89 | 7.5 3.1 0.9 0.7 0.8 1.5 | 2.6; 3.65 | Passed |
| `kinsale`, 2.0 | 19,383 | 102/7448/13958 | 16335 | 10.3 | 8.87 | 12.1 4.6 0.9 0.8 0.9 1.9 | 4.3; 2.66 | Failed: 2.9% busy |
| `kinsale`, 1.75 | 17,510 | 17.4/31.5/39.9 | 50.7 | 0.188 | 7.31 | 8.1 3.4 0.9 0.8 0.8 1.6 | 3.1; 1.9 | Passed |
| Baseline `kinsale`, 0.65 | 6,501 | 4.75/18.4/27.4 | 46.5 | 0.16 | 24.6 | 8.1 3.1 1.9 1.6 1.5 3.7 | 2.4; 3.4 | Passed |
| `kinsale`, 1.75 | 17,511 | 15.9/29.5/37.7 | 46.3 | 0.827 | 7.08 | 7.9 3.3 0.9 0.7 0.8 1.6 | 3.0; 2.49 | Passed |
| Baseline `kinsale`, 0.8 | 8,004 | 5.17/23/86.2 | 55.9 | 0.201 | 20.6 | 8.3 3.3 1.9 1.6 1.5 3.7 | 2.5; 3.06 | Passed |
| `kinsale`, 1.75 | 17,510 | 15.4/28.3/36.5 | 47 | 0.665 | 7.01 | 7.9 3.3 0.9 0.7 0.8 1.6 | 2.9; 1.95 | Passed |
| `kinsale`, 2.0 | 18,557 | 72.5/9725/17178 | 20419 | 12 | 8.67 | 11.4 4.0 0.9 0.8 0.9 1.8 | 3.9; 1.96 | Failed: 4.3% busy |
| Baseline `kinsale`, 0.95 | 9,506 | 6.3/26.3/43.2 | 68.8 | 0.217 | 17.8 | 8.6 3.5 1.9 1.6 1.5 3.7 | 2.6; 4.2 | Passed |
| `kinsale`, 2.0 | 18,460 | 99.7/5947/10824 | 18624 | 18.7 | 8.91 | 11.4 4.2 0.9 0.8 0.9 1.8 | 4.0; 2.14 | Failed: 2.9% busy |
| Baseline `kinsale`, 0.95 | 9,510 | 6.54/26.5/44.4 | 73 | 0.181 | 17.8 | 8.6 3.5 1.9 1.6 1.5 3.7 | 2.6; 4.42 | Passed |
| `kinsale`, 2.0 | 18,902 | 77.1/6181/11495 | 14412 | 15.7 | 8.67 | 11.6 4.1 0.9 0.8 0.9 1.8 | 3.9; 1.99 | Failed: 3.1% busy |
| `kinsale`, 2.0 | 17,490 | 149/7114/13670 | 20722 | 14.7 | 9.58 | 12.0 4.1 0.9 0.8 0.9 1.8 | 4.2; 2.37 | Failed: 6.0% busy |
| Baseline `kinsale`, 0.95 | 9,510 | 6.06/25.5/43.8 | 77.9 | 0.234 | 17.7 | 8.6 3.5 1.9 1.6 1.5 3.7 | 2.6; 4.09 | Passed |
| `kinsale`, 1.22 | 12,200 | 8.62/15.9/23.3 | 31.4 | 0.0925 | 7.97 | 6.1 2.4 0.8 0.6 0.7 1.3 | 2.0; 1.61 | Passed |
| `kinsale`, two nodes killed, 1.22 | 12,199 | 8.81/27/283 | 76.7 | 1.05 | 7.95 | 6.1 2.4 0.8 0.7 0.7 1.3 | 2.0; 1.66 | Passed |
| `kinsale`, ordinary tmpfs, 1.75 | 17,520 | 17.5/34.1/45.9 | 57.7 | 0.627 | 7.27 | 8.2 3.4 0.9 0.7 0.8 1.6 | 3.0; 2.32 | Passed |
| `kinsale`, 1.22 | 12,201 | 9.38/18.7/26.4 | 36.9 | 0.135 | 8.4 | 6.4 2.6 0.8 0.7 0.7 1.4 | 2.1; 1.73 | Passed |
| `kinsale`, two nodes killed, 1.22 | 12,199 | 9.2/28.8/310 | 82.2 | 0.875 | 8.15 | 6.2 2.4 0.8 0.7 0.7 1.4 | 2.0; 1.73 | Passed |
| `kinsale`, 1.22 | 12,200 | 9.16/18/25 | 34.3 | 0.132 | 8.31 | 6.4 2.5 0.8 0.7 0.7 1.4 | 2.1; 1.69 | Passed |
| `kinsale`, two nodes killed, 1.22 | 12,201 | 9.86/32.6/293 | 99.9 | 0.896 | 8.46 | 6.4 2.6 0.8 0.7 0.7 1.4 | 2.1; 1.78 | Passed |
| `kinsale`, 2.0 | 20,361 | 21.9/62.4/193 | 185 | 2.11 | 6.78 | 8.9 3.8 0.9 0.8 0.9 1.7 | 3.4; 1.65 | Failed |
| `kinsale`, ordinary tmpfs, 1.75 | 17,510 | 16.3/31.1/40.1 | 50.9 | 0.532 | 7.15 | 8.1 3.3 0.9 0.7 0.8 1.6 | 2.9; 2.07 | Passed |
| `kinsale`, 2.0 | 19,281 | 49.7/4540/11704 | 18992 | 14.6 | 8.38 | 11.1 4.2 0.9 0.8 0.9 1.8 | 3.9; 1.99 | Failed: 2.6% busy |
| `kinsale`, ordinary tmpfs, 1.75 | 17,512 | 16.6/32/44 | 53.3 | 0.641 | 7.17 | 8.1 3.3 0.9 0.7 0.8 1.6 | 2.9; 1.94 | Passed |

### Second VM: `a5955fb`

The vCPUs waited 188 s for the host in the first six minutes, and 49 s in the other 26. The runs at scale 0.5 last 12 s. Pairs
are 64 KiB and 4 MiB records.

| Round | TCP chain, Gb/s | Flink, Gb/s | Flink at 5 Gb/s: p50 ms | p99 ms | Four 10 Gb/s ports, Mb/s | Idle cluster, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 28.2 | 12.3, 7.95 | 4.8, 38 | 14.6, 56.1 | 39,519 | 0.240 |
| 2 | 31.4 | 15.3, 7.45 | 4.8, 35 | 15.2, 57.2 | 39,467 | 0.242 |
| 3 | 30.2 | 14.7, 8.02 | 4.9, 38 | 14.3, 57.6 | 39,607 | 0.235 |

| Scenario, scale | Mb/s | Latency | Elephant p99 | Longest stall, s | Core-s/GB | Cores | Generator | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shortened `kinsale`, not counted, 1.5 | 15,079 | 24.2/38.6/49.2 | 64.5 | 0.263 | 7.75 | 7.3 3.1 0.9 0.7 0.8 1.5 | 2.5; 3.25 | Passed |
| 64 KiB, 1.6 | 16,004 | 25.4/40.5/47.9 |  | 0.0822 | 8.39 | 7.2 2.2 2.2 2.2 1.2 1.4 | 2.2; 1.92 | Passed |
| 4 MiB, 2.0 | 15,786 | 1857/9258/13162 |  | 15.4 | 12.3 | 10.1 3.9 3.7 3.7 1.8 0.6 | 3.1; 4.85 | Failed: 0.19% busy |
| 2 KB, 2.7 | 4,425 | 44.9/80.2/98.3 |  | 0.161 | 34.4 | 6.9 1.5 1.5 1.5 1.5 5.8 | 3.9; 2.15 | Passed |
| `kinsale`, 2.0 | 20,397 | 32.6/390/1452 | 1415 | 3.68 | 7.42 | 10.1 4.2 0.9 0.8 0.9 1.7 | 3.7; 2.06 | Failed |
| Baseline `kinsale`, 1.25 | 12,710 | 54.1/814/2512 | 12018 | 8.61 | 14 | 9.1 3.9 2.0 1.8 1.7 3.5 | 3.2; 39 | Invalid |
| 64 KiB, 0.5 | 4,998 | 5.04/8.28/26.3 |  | 0.0587 | 12.5 | 3.3 0.9 0.9 0.9 0.6 0.9 | 1.0; 0.72 | Passed |
| 4 MiB, 0.5 | 4,774 | 11.7/22.2/29.1 |  | 0.0588 | 6.53 | 1.5 0.5 0.5 0.5 0.3 0.1 | 0.4; 0.86 | Passed |
| 64 KiB, 1.8 | 17,899 | 38.9/219/371 |  | 0.447 | 9.53 | 9.0 3.1 2.8 2.9 1.5 1.6 | 3.6; 1.54 | Passed |
| 4 MiB, 1.8 | 18,128 | 35.8/159/185 |  | 0.202 | 6.93 | 6.3 2.5 2.5 2.5 1.1 0.4 | 2.0; 1.21 | Passed |
| 2 KB, 3.0 | 4,915 | 39.2/56.1/69.8 |  | 0.108 | 33 | 7.3 1.6 1.6 1.6 1.6 6.3 | 4.0; 1.39 | Passed |
| `kinsale`, 1.75 | 17,508 | 21.7/34.6/41.5 | 51.6 | 0.213 | 6.73 | 7.6 3.1 0.8 0.7 0.8 1.5 | 2.8; 1.66 | Passed |
| Baseline `kinsale`, 1.1 | 11,006 | 9.56/35.8/59.8 | 97.4 | 0.585 | 15.9 | 9.0 3.8 2.0 1.6 1.6 3.7 | 2.8; 4.75 | Passed |
| 64 KiB, 2.0 | 13,816 | 2259/15231/17081 |  | 17.5 | 13.9 | 10.3 3.7 3.4 3.2 1.7 1.2 | 6.0; 5.87 | Failed: 44% busy |
| 4 MiB, 1.8 | 18,019 | 41.9/311/461 |  | 0.694 | 7.29 | 6.4 2.7 2.7 2.6 1.2 0.4 | 2.0; 1.65 | Failed |
| 2 KB, 3.3 | 5,401 | 42.3/70.4/106 |  | 0.154 | 30.9 | 7.5 1.6 1.6 1.7 1.7 6.5 | 4.0; 1.7 | Passed |
| `kinsale`, 1.75 | 17,507 | 22.6/36.7/44.5 | 54.3 | 0.692 | 6.78 | 7.6 3.2 0.8 0.7 0.8 1.5 | 2.8; 2.23 | Passed |
| Baseline `kinsale`, 1.1 | 11,005 | 9.4/37.8/65.6 | 106 | 1.18 | 15.9 | 9.0 3.8 2.0 1.7 1.6 3.7 | 2.8; 5.15 | Failed |
| 64 KiB, 0.5 | 4,998 | 5/8.53/31.8 |  | 0.0803 | 12.4 | 3.3 0.9 0.9 0.9 0.6 0.9 | 1.0; 0.72 | Passed |
| 4 MiB, 0.5 | 4,770 | 11.4/21/28 |  | 0.0539 | 6.44 | 1.5 0.5 0.5 0.5 0.3 0.1 | 0.4; 0.92 | Passed |
| 64 KiB, 1.8 | 14,175 | 991/6513/7688 |  | 9.22 | 13.7 | 10.2 3.7 3.4 3.3 1.7 1.7 | 4.2; 4.94 | Failed: 9.4% busy |
| 4 MiB, 1.6 | 16,111 | 26.1/82.1/126 |  | 0.192 | 6.4 | 5.1 2.0 2.0 2.0 1.0 0.4 | 1.6; 1.17 | Passed |
| 2 KB, 3.6 | 5,909 | 129/342/454 |  | 0.569 | 31.8 | 8.0 2.0 2.1 2.1 2.0 6.9 | 4.3; 3.03 | Failed |
| `kinsale`, 1.75 | 17,508 | 23.2/37.7/45.2 | 56.4 | 0.797 | 6.92 | 7.8 3.2 0.8 0.7 0.8 1.5 | 2.9; 2.94 | Passed |
| Baseline `kinsale`, 0.95 | 9,507 | 9.29/34.7/57.9 | 94.5 | 0.31 | 17.8 | 8.7 3.5 1.9 1.6 1.6 3.7 | 2.6; 5.32 | Passed |
| 64 KiB, 1.6 | 15,993 | 23.7/37.3/44 |  | 0.0755 | 8.21 | 7.1 2.2 2.1 2.1 1.2 1.4 | 2.1; 1.65 | Passed |
| 4 MiB, 1.6 | 16,115 | 26.9/156/263 |  | 0.388 | 6.48 | 5.2 2.1 2.1 2.0 1.0 0.4 | 1.6; 1.24 | Passed |
| 2 KB, 3.3 | 5,403 | 52.8/103/128 |  | 0.176 | 33 | 7.7 1.8 1.9 1.9 1.8 7.0 | 4.1; 2.11 | Failed |
| Baseline `kinsale`, 0.95 | 9,508 | 7.29/27.8/45.8 | 73.9 | 0.389 | 17.8 | 8.7 3.5 1.9 1.6 1.5 3.7 | 2.6; 4.9 | Passed |
| 64 KiB, 0.5 | 4,997 | 5.05/8.43/11 |  | 0.0767 | 12.6 | 3.3 0.9 0.9 0.9 0.6 0.9 | 1.0; 0.76 | Passed |
| 4 MiB, 0.5 | 4,770 | 11.3/20.9/26.4 |  | 0.0604 | 6.41 | 1.5 0.5 0.5 0.5 0.3 0.1 | 0.4; 0.98 | Passed |
| 64 KiB, 1.6 | 16,002 | 23.5/37/44.6 |  | 0.0801 | 8.18 | 7.1 2.2 2.1 2.1 1.2 1.4 | 2.1; 1.66 | Passed |
| 4 MiB, 1.6 | 16,115 | 25.7/72.1/106 |  | 0.122 | 6.34 | 5.1 2.0 2.0 2.0 0.9 0.4 | 1.6; 1.18 | Passed |
| 2 KB, 3.0 | 4,915 | 41.8/64.1/77.4 |  | 0.107 | 33.6 | 7.4 1.6 1.6 1.7 1.7 6.4 | 4.0; 1.59 | Passed |
| Baseline `kinsale`, 0.95 | 9,507 | 8.07/30.9/50.7 | 82.5 | 0.286 | 17.9 | 8.7 3.5 1.9 1.6 1.6 3.7 | 2.7; 4.82 | Passed |
| 2 KB, 3.0 | 4,915 | 41.2/62/77.5 |  | 0.127 | 33.4 | 7.3 1.6 1.6 1.6 1.6 6.4 | 4.0; 1.66 | Passed |
| 64 KiB, 1.8 | 13,638 | 1167/11906/13359 |  | 10.1 | 13.8 | 10.1 3.4 3.2 3.1 1.8 1.5 | 5.4; 5.67 | Failed: 34% busy |
| 4 MiB, 1.8 | 18,122 | 48.7/279/490 |  | 0.751 | 7.82 | 7.0 2.8 2.9 2.9 1.3 0.5 | 2.2; 2.02 | Failed |
| 2 KB, 3.3 | 5,406 | 59.4/130/161 |  | 0.23 | 32.6 | 7.6 1.8 1.9 1.8 1.8 6.8 | 4.1; 2 | Failed |
| `kinsale`, 2.0 | 19,036 | 102/2912/6216 | 9850 | 12.2 | 8.78 | 11.7 4.3 0.9 0.8 0.9 1.8 | 4.0; 2.01 | Failed: 1.5% busy |
| Baseline `kinsale`, 1.1 | 11,003 | 10.8/38.3/62.7 | 102 | 0.577 | 15.8 | 8.9 3.7 1.9 1.6 1.6 3.7 | 2.8; 8.23 | Failed |
| 64 KiB, 1.8 | 14,484 | 795/6377/7741 |  | 9.21 | 13.5 | 10.1 3.8 3.5 3.4 1.7 1.6 | 4.4; 5.53 | Failed: 13% busy |
| 4 MiB, 1.8 | 18,108 | 42.5/201/259 |  | 0.356 | 7.36 | 6.7 2.7 2.7 2.6 1.2 0.5 | 2.1; 1.36 | Passed |
| 2 KB, 3.3 | 5,407 | 52.2/104/131 |  | 0.181 | 32.8 | 7.7 1.8 1.8 1.8 1.8 7.0 | 4.1; 2.13 | Failed |
| `kinsale`, 2.0 | 19,206 | 126/3429/8910 | 10771 | 7.04 | 9.05 | 12.4 4.5 0.9 0.8 0.9 1.9 | 4.2; 2.11 | Failed: 2.1% busy |
| Baseline `kinsale`, 1.1 | 11,004 | 10.6/40.6/67.1 | 105 | 0.536 | 15.9 | 9.0 3.7 2.0 1.6 1.6 3.7 | 2.8; 5.99 | Failed |
| 64 KiB, 1.8 | 12,232 | 2414/14636/16771 |  | 17.5 | 15.9 | 10.6 3.7 3.4 3.1 1.7 1.4 | 5.9; 5.83 | Failed: 42% busy |
| 4 MiB, 1.8 | 16,987 | 70.3/1713/2301 |  | 2.42 | 8.77 | 7.7 3.0 2.9 2.8 1.3 0.5 | 2.3; 2.22 | Failed |

### Third VM: `f4a6fdb`

The TCP chain carried 29.4 Gb/s. This commit speeds up saturated shards. The capacity is the same. The cost per byte is 10% higher
than on the second VM, but the two commits did not run in alternation, and the shortened run cost 6% less.

| Scenario, scale | Mb/s | Latency | Elephant p99 | Longest stall, s | Core-s/GB | Cores | Generator | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shortened `kinsale`, not counted, 1.5 | 15,344 | 24.1/38.6/45.4 | 61 | 0.176 | 7.27 | 7.0 3.0 0.8 0.7 0.8 1.4 | 2.5; 5.79 | Passed |
| `kinsale`, 2.0 | 20,741 | 32.3/317/718 | 2427 | 3.65 | 7.56 | 10.4 4.4 0.9 0.8 0.9 1.8 | 3.8; 2.07 | Failed |
| `kinsale`, 1.75 | 17,514 | 25/41.3/50.3 | 63.1 | 0.238 | 7.44 | 8.4 3.5 0.8 0.8 0.8 1.6 | 3.1; 1.86 | Passed |
| `kinsale`, 1.75 | 17,510 | 26.5/43.9/54 | 73.2 | 1.07 | 7.74 | 8.7 3.7 0.9 0.8 0.9 1.7 | 3.2; 2.24 | Passed |
| `kinsale`, 1.75 | 17,506 | 25/40.6/49.9 | 64.6 | 0.767 | 7.45 | 8.4 3.5 0.8 0.8 0.8 1.6 | 3.1; 1.83 | Passed |

### What the third measurement shows

- **Capacity is now repeatable.** No run at or below a scenario's capacity failed, and `kinsale` passed 12 of 12 runs at 17.5 Gb/s.
- **The baseline was underestimated twice.** Its capacity is 9.5 Gb/s, not 5 or 6.5, so the ratio is 1.8, not 2.4 or 2.8.
  It uses about 20 cores at every load, which I had misread as saturation.
- One `kinsale` run delivered 20 Gb/s on 17 cores and missed only the elephants' p99. That fits a backlog from the warm-up as the
  limit; the time series were not kept.
- Throughput still falls beyond capacity with 64 KiB chunks: 18 Gb/s offered delivered 12.2 to 14.5 in four runs of five.
- All three VMs were about half as fast as the one on which single runs passed 30 Gb/s, where the TCP chain carried 55 Gb/s.
  The ratio of `kinsale` to the chain is similar: 0.58 and 0.55.

## On the development VM

`f4a6fdb`, logs on a tmpfs with huge pages, consecutive runs on an otherwise idle VM whose TCP chain carried 55.6 Gb/s just before.
The first row ran 40 minutes earlier. In the hour before it, short runs of the preceding commits at 27 to 33 Gb/s often failed on
the warm-up's backlog, at 4.5 to 6.1 core-s/GB, partly beside other jobs. So this VM's speed varies too.

| Gb/s | p50/p99/p99.9 ms | Elephant p99 | Core-s/GB | Outcome |
| --- | --- | --- | --- | --- |
| 30 | 23.9/163/486 | 374 | 4.64 | Failed: from 20 to 22 s every role used more CPU time, and ingress saturated |
| 28 | 21.5/35.1/43.6 | 53 | 4.43 | Passed |
| 28 | 21.2/34.0/43.6 | 54 | 4.46 | Passed |
| 28 | 21.5/34.3/42.7 | 51 | 4.53 | Passed |
| 30 | 23.1/37.9/49.6 | 61 | 4.49 | Passed |
| 30 | 23.6/45.0/75.2 | 90 | 4.54 | Passed |
| 30 | 23.3/37.9/48.4 | 60 | 4.53 | Passed |
| 33 | 23.5/39.6/51.8 | 66 | 4.22 | Passed |
| 33 | 22.9/38.4/50.6 | 62 | 4.18 | Passed |
| 33 | 23.1/38.1/49.7 | 61 | 4.21 | Passed |
| 36 | 26.3/46.4/63.7 | 94 | 4.09 | Passed; no higher load was tried |

Ingress on ext4 at 13 Gb/s delivered 12.9, 13.1 and 12.9 Gb/s, after raw runs of 4.14, 4.01 and 3.50 GB/s.

## After the changes for gray failures

`c3530da` and the `baseline` tag alternated three times on one otherwise idle VM. Each turn raised the load until a run failed.

| Build | Gb/s | Runs passed | p99 ms | Elephant p99 ms | Core-s/GB |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 9.5 | 3 of 3 | 23 to 28 | 68 to 75 | 17.7 to 17.9 |
| `baseline` | 11 | 3 of 3 | 28 to 35 | 83 to 99 | 15.6 to 15.8 |
| `baseline` | 12.5 | 1 of 3 | 36 to 59 | 89 to 142 | 13.9 to 14.1 |
| `c3530da` | 17.5 | 3 of 3 | 30 to 34 | 47 to 49 | 6.3 to 6.6 |
| `c3530da` | 20 | 2 of 3 | 46 to 63 | 76 to 148 | 6.6 to 6.7 |
| `c3530da` | 23 | 0 of 2 | 673 | Over 9,000 | 7.7 to 8.1 |

Both passthrough scenarios passed 16 Gb/s once, on another VM.

## After the changes to recovery at a stage

`ce85c51` and the `baseline` tag alternated three times on one otherwise idle VM. Both did worse there than in the previous section, and I
tried no lower load, so this gives neither capacity.

| Build | Gb/s | Runs passed | p99 ms | Elephant p99 ms | Core-s/GB |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 11 | 0 of 3, all invalid | 108 or more | 352 or more | 15.3 or more |
| `baseline` | 12.5 | 0 of 1, invalid | 1,348 | 23,463 | 16.6 |
| `ce85c51` | 17.5 | 2 of 3 | 40 to 45 | 60, 85, **142** | 7.2 to 7.5 |
| `ce85c51` | 20 | 0 of 1 | 368 | 2,953 | 7.9 |

One baseline run delivered only 4.1 Gb/s, and ended with 191 chunks counted as lost and 67 results as incorrect, as
[runs that end in an overload](data-path-cost.md#wrong-guesses) do. I did not examine them.

On that VM, `skew`, `overload`, `eager_overrun` and `passthrough_4m` at 16 Gb/s passed once each. **Two scenarios failed:** `eager_latency`, with a
p50 of 22.5 ms against a limit of 20, and `passthrough_64k` at 16 Gb/s, with a stall of 15.7 s. To look for a regression, I alternated both three
times with `a3e14a7` on another VM, where all twelve runs passed.

| Measure | `a3e14a7` | `ce85c51` |
| --- | --- | --- |
| `eager_latency`, p50 ms | 18.5 to 19.0 | 18.0 to 18.7 |
| `passthrough_64k`, p99 ms | 36 to 43 | 35 to 41 |
| `passthrough_64k`, core-s/GB | 8.0 to 8.4 | 7.8 to 8.3 |

## After the changes for poison chunks

`8646083` and the baseline alternated three times on one otherwise idle VM. Each turn raised the load until a run failed.

| Build | Gb/s | Runs passed | p99 ms | Elephant p99 ms | Core-s/GB |
| --- | --- | --- | --- | --- | --- |
| Baseline | 9.5 | 2 of 3 | 26, 27 | 71, 82 | 17.5, 17.9 |
| Baseline | 11 | 2 of 2 | 35, 37 | 91, 99.8 | 15.5, 15.8 |
| Baseline | 12.5 | 0 of 2 | 46, 127 | 103, 494 | 14.0, 14.1 |
| `8646083` | 15.5 | 3 of 3 | 29 to 33 | 46 to 55 | 6.8 to 7.1 |
| `8646083` | 17.5 | 3 of 3 | 33 to 34 | 49 to 50 | 6.6 to 6.8 |
| `8646083` | 20 | 2 of 3 | 46 to 59 | 80, 92, **185** | 6.7 to 6.8 |
| `8646083` | 23 | 0 of 2 | 560, 835 | Over 9,000 | 7.6, 8.2 |

In the baseline's first turn, the vCPUs waited 355 s for the host, against at most 8 s in the others. Its runs at 9.5 and 8.5 Gb/s were invalid,
and the former ended in an overload, with 483 chunks counted as lost and 74 results as incorrect. Both passthrough scenarios passed 16 Gb/s 3 of 3 times.

The `baseline` tag was not in the published repository, which broke `bench/compare-with-baseline`. It now names the commit.

## Other VMs, and a failed run on the faster one

`kinsale` had the same capacity on four more VMs, where 20 Gb/s passed 4 of 14 runs. On [the last](capacity.md#after-the-changes-for-poison-chunks), the baseline
passed 11 Gb/s in both of its valid rounds.
On [a slower one](capacity.md#after-the-changes-to-recovery-at-a-stage), 17.5 Gb/s passed 2 of 3 runs, the baseline's 11 Gb/s none, and
`passthrough_64k` failed its one run at 16 Gb/s.

On the faster VM, one of four runs at 30 Gb/s failed. The failed run was 40 minutes before the others. For two seconds of it every process took up to 40% more CPU time, probably because
of the host's other tenants. The warm-up needs about a third more CPU time than the steady state, so it reaches the limit first.

## Figures of `335842a`

The manual of that commit had these figures, and its baseline was `8ce7718`. At 5 Gb/s, the p99 of four checksum stages was
8.4 (8.3-8.5) ms with 64 KiB chunks and 21 (21-22) ms with 4 MiB chunks, against Flink's 14.6 (14.3-15.2) and 57 (56-58).
An idle cluster of 24 processes took 0.24 cores.

### Capacity and latency

| Scenario, at capacity | p50 ms | p99 ms | p99.9 ms | Core-s/GB | Runs passed at higher loads |
| --- | --- | --- | --- | --- | --- |
| `kinsale` | 23 (22-23) | 37 (35-38); elephants 54 (52-56) | 45 (42-45) | 6.8 (6.7-6.9) | 20 Gb/s: 0 of 3 |
| `kinsale`, baseline | 8.1 (7.3-9.3) | 31 (28-35); elephants 83 (74-95) | 51 (46-58) | 17.8 (17.8-17.9) | 11 Gb/s: 1 of 4. 12.5: one invalid run |
| `passthrough_64k` | 24 (24-25) | 37 (37-41) | 45 (44-48) | 8.2 (8.2-8.4) | 18 Gb/s: 1 of 5. 20: 0 of 1 |
| `passthrough_4m` | 26 (26-27) | 82 (72-156) | 126 (106-263) | 6.4 (6.3-6.5) | 18 Gb/s: 2 of 5. 20: 0 of 1 |
| `small_chunks` | 41 (39-42) | 62 (56-64) | 77 (70-78) | 33 (33-34) | 330,000: 1 of 4. 360,000: 0 of 1 |

Capacity varies among VMs of one type: on a slower one, 17.5 Gb/s passed 2 of 3 runs. The next table is from another VM with
the capacity above, and all its runs passed. 70% is 12.2 Gb/s. The fault is SIGKILL of the busiest ingress and reassembly nodes at 15 s.

| `kinsale` | p50 ms | p99 ms | p99.9 ms | Elephant p99 ms | Longest stall, s |
| --- | --- | --- | --- | --- | --- |
| At capacity | 16 (15-17) | 30 (28-32) | 38 (37-40) | 47 (46-51) | 0.7 (0.2-0.8) |
| At capacity, on a tmpfs without huge pages | 17 (16-18) | 32 (31-34) | 44 (40-46) | 53 (51-58) | 0.6 (0.5-0.6) |
| At 70% | 9.2 (8.6-9.4) | 18 (16-19) | 25 (23-26) | 34 (31-37) | 0.1 (0.1-0.1) |
| At 70%, with the fault | 9.2 (8.8-9.9) | 29 (27-33) | 293 (283-310) | 82 (77-100) | 0.9 (0.9-1.1) |

**Beyond capacity, latency rises to many seconds and taps get busy replies.** Offered 20 Gb/s, `kinsale` delivered 17.5 to 20.7,
with stalls of up to 19 s. Offered 18 or 20, `passthrough_64k` delivered 12.2 to 14.5 in its failed runs, which is less than its
capacity. No run lost, repeated or changed a result.

#### On a faster VM

The TCP chain carried 56 (47-63) Gb/s on this VM. Its runs were consecutive; the peers and the baseline did not run beside them.

| `kinsale` | Runs passed | p50 ms | p99 ms | Elephant p99 ms | Core-s/GB |
| --- | --- | --- | --- | --- | --- |
| 28 Gb/s | 3 of 3 | 21 (21-22) | 34 (34-35) | 53 (51-54) | 4.5 (4.4-4.5) |
| 30 Gb/s | 3 of 4 | 23 (23-24) | 38 to 45; 163 | 60 to 90; 374 | 4.5 (4.5-4.6) |
| 33 Gb/s | 3 of 3 | 23 (23-24) | 38 (38-40) | 62 (61-66) | 4.2 (4.2-4.2) |
| 36 Gb/s | 1 of 1 | 26 | 46 | 94 | 4.1 |

The warm-up needs about a third more CPU time than the steady state, so it reaches the limit first. The host's other tenants
can take that margin, which probably explains the failed run.

In single shorter runs, `passthrough_64k` passed 22 Gb/s, and delivered about 20 of 45 offered. `passthrough_4m` passed 30 Gb/s, and
delivered about 25 of 40 or 60.

**Ingress on this VM's ext4 disk** wrote 3.25 GB/s, which is 78%, 81% and 92% of the raw rate just before each run. That is four `dd
bs=8M oflag=dsync conv=notrunc` at once. The load is `passthrough_4m` with `storage` set to `disk`, 3,000 streams of 1 MiB chunks at
13 Gb/s for 12 s, four ingress nodes with 2 GiB logs, and three nodes in each other role. The p99 was 0.11, 0.56 and 2.2 s.

### Commands

These ran on an otherwise idle 32-vCPU machine, with captures, clusters and output on tmpfs unless stated. Figures are the
median (range) of three runs.

`bench/compare-with-suricata` alternates `analyze` and Suricata 7.0.10 without rules on one core, and gives CPU time.
Suricata hashes no payload and computes no features. **The target of twice its speed is missed on mixed traffic**, where
SHA-256 and reading the file are over half of `analyze`. With other jobs on the machine, that ratio was 1.9.

| Capture | Suricata | [`analyze`](reassembly-cost.md) | Ratio |
| --- | --- | --- | --- |
| Mixed traffic, 2 GB | 2.01 (1.95-3.35) s | 1.35 (1.33-1.39) s | 1.5 |
| Minimum-size packets, 500 MB | 1.86 (1.78-3.12) s | 0.87 (0.68-1.06) s | 2.1 |
| One-packet flows, 50 MB | 8.90 (8.32-9.06) s | 3.03 (2.89-3.16) s | 2.9 |

With 3,750 interleaved streams and a snapshot every third chunk, as on a shard of the main job, the four stages take 0.53
(0.51-0.66) core-seconds per GB: `experiments/stage_cost`, `--warmup-s 2 --duration-s 2`, four runs.

`bench/time-commands` gives wall time on a local cluster of 24 processes.

| Command | Input | Seconds |
| --- | --- | --- |
| `up` | A new cluster | 0.59 (0.45-0.61) |
| `up` | A stopped cluster with 1.2 GB of results | 1.89 (1.81-1.91) |
| `down` | That cluster | 0.16 (0.14-0.17) |
| `send`, `results` | A 10 KB capture | 0.04 (0.03-0.04) each |
| `send` | A 2 GB file; its last result follows 0.07 s later | 2.53 (2.44-2.67) |
| `send` | The same file again, which is only compared | 0.89 (0.85-1.06) |
| `send` | 2 GB on stdin, through the spool | 4.47 (3.90-4.74) |
| `results` | 1,021,000 `flow` events, 1.1 GB | 2.20 (2.19-2.28) |
| `export` to files | The same | 0.94 (0.94-0.94) |
| `export` to PostgreSQL | The same | 9.38 (9.08-9.38) |

`flow` events are the largest. The next table is `export --once` of mixed traffic: 256 streams of `generate --bytes 100MB`,
504,000 events. The main job would produce about 170,000 events/s at 60 Gb/s. The server is PostgreSQL 15 with default
settings on the same machine.

| Destination | `--jobs` | Thousand events/s |
| --- | --- | --- |
| Files | 8, the default | 1,910 (1,410-2,130) |
| PostgreSQL | 4 | 134 (118-206) |
| PostgreSQL | 8 | 170 (169-233) |
| PostgreSQL | 16 | 244 (231-254) |
| PostgreSQL on ext4 | 8 | 159 (154-159) |
| PostgreSQL with [a `json` column](../docs/export.md#postgresql) | 8 | 301 (285-301) |

### Faults

`eagerpipe-bench run bench/scenarios/NAME.json` ran on 28 free vCPUs, with logs on tmpfs. One node of every role and the
controller leader fail at once, on ports that are at 60%. No run lost, repeated or changed a result. The five seeds are the
file's own plus 0, 100, 200, 300 and 400. The storm needs about 22 cores, and fails when other jobs or the host take
that CPU time.

| Scenario | Runs passed | Longest stall | Goal | Unaffected streams keep | Fully replicated after |
| --- | --- | --- | --- | --- | --- |
| `failover_storm`: silent failure | 5 of 5 | 2.7 to 3.5 s | 3 s | 100% | 2.1 to 2.2 s |
| `failover_storm_kill`: SIGKILL | 1 of 1 | 0.7 s | 1 s | 100% | 0.8 s |
| `failover_storm_4m` | 1 of 1 | 3.5 s | 3 s | 99% | 2.8 s |
| `failover_storm_real`: the real stages | 1 of 1 | 6.2 s | 3 s | 100% | 4.8 s |

A silent failure takes 1.5 s to detect; the rest is the backlog and the replay, which is longest for large stage state. After
SIGKILL, the stall probably depends on whether the killed etcd member led etcd. With `recovery.pacing=false`, unaffected streams
kept 92%, and their elephants 75% (one run).

#### Lasting faults

Most scenarios in `bench/scenarios/lasting` have four nodes per role and offer 360 Mb/s for 45 s, which puts ports at 45% and
stages at 40%, and a third of their streams end and are replaced. These runs used real processes, up to three clusters at a time on
an otherwise idle 32-vCPU VM. No run lost, repeated or changed a result.

| Scenario | Runs passed | Longest stall | Unaffected streams keep |
| --- | --- | --- | --- |
| `slow_stage`: one node is 100 times slower | 1 of 1 | 2.3 s | 100% |
| `slow_stage_ports`: all its ports run at 5% | 1 of 1 | 2.6 s | 100% |
| `flapping_stage`: they fail for 2 s of every 4 | 1 of 1 | 2.4 s | 100% |
| `flapping_holders`, while the controller leader fails | 1 of 1 | 1.9 s | 100% |
| `single_ports`: one faulty port in every role | 1 of 1 | 1.5 s | 100% |
| `partitioned_pairs` | 1 of 1 | 2.7 s | 100% |
| `suspended_taps`: 100 stop within a chunk for 30 s | 1 of 1 | 1.0 s | 99% |
| `reconnect_30000` | 1 of 1 | 3.4 s | All are affected |
| `slow_ports_every_role`: six nodes at 5%, with three seeds | 3 of 3 | 3.1 to 3.6 s | 100% |
| `lost_stage`: one of two nodes stays down, with six seeds | 6 of 6 | 3.0 to 3.9 s | 99 to 100% |

In `lost_stage` the survivor computes for 63% of the time, and I/O takes about 22% more. **On a busy or slower machine it can fail:** I/O
fills the rest, and new streams are refused for 11 to 20 s or longer.

`reconnect_30000` needs spare cores too. On 8 cores, of which its steady load takes 6.2, streams stalled for 5 to 16 s, and **over 10 s in 4 of 15 runs**.

## Fourth measurement

`335842a` alternated three times with the new data path, on two otherwise idle 32-vCPU VMs, with default settings and the same
topology files. To fit the time available, `kinsale` and its variants ran for 15 s instead of 30, and the others for 12 s instead of 20.
Ingress logs were limited to 3 GiB instead of 6. Latency is p50/p99 in ms, followed by the elephants' p99. "Steal" is `steal_cores`,
which the runner of `335842a` does not report.

### Costs: `d62cb17`

The TCP chain carried 26.5, 26.5 and 28.7 Gb/s. The vCPUs waited for the host for 21, 43 and 12 s in the turns of `335842a`, and
for 400, 27 and 5 s in those of `d62cb17`, whose first round is therefore pessimistic. The runs on ext4 had ingress logs of 1 GiB. The two
variants of `kinsale` had 2 GiB and ran for 12 s; the first round had no time for short flows. Cores are ingress to sink.

| Scenario, scale | Commit | Round | Gb/s | Latency | Core-s/GB | Cores | Steal | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kinsale`, 1.4 | `335842a` | 1 | 14 | 19.9/31.8/47.9 | 7.72 | 6.79 2.74 0.82 0.71 0.77 1.40 | | Passed |
| | | 2 | 14 | 22.6/36.7/59.6 | 8.09 | 7.11 2.87 0.85 0.74 0.79 1.50 | | Passed |
| | | 3 | 14 | 21.8/34.4/52.2 | 8.01 | 7.03 2.84 0.84 0.73 0.79 1.47 | | Passed |
| | `d62cb17` | 1 | 14 | 39.7/61.3/82.5 | 7.30 | 6.72 3.02 0.66 0.47 0.48 1.08 | 0.3 | Passed |
| | | 2 | 14 | 39.3/60.5/80.9 | 7.22 | 6.65 2.99 0.64 0.46 0.48 1.08 | 0.4 | Passed |
| | | 3 | 14 | 38.1/58/84.2 | 6.89 | 6.33 2.90 0.61 0.45 0.46 1.00 | 0.0 | Passed |
| With TLS, 1.4 | `d62cb17` | 1 | 10.7 | 67.5/13617/12925 | 14.9 | 11.32 4.23 0.93 0.69 0.75 1.56 | 0.3 | Invalid: 34% busy, 23 s stall, 347 late chunks |
| | | 2 | 10.4 | 71.8/11263/14007 | 14.9 | 10.98 4.05 0.91 0.66 0.71 1.48 | 0.5 | Invalid: 38% busy, 18 s stall |
| | | 3 | 11.9 | 55.5/9746/10810 | 12.8 | 10.96 4.05 0.85 0.66 0.69 1.43 | 0.1 | Invalid: 25% busy |
| On ext4, 0.4 | `335842a` | 1 | 4.00 | 17.7/27.8/67.7 | 23.2 | 6.05 1.73 0.74 0.63 0.67 1.52 | | Passed |
| | | 2 | 4.01 | 28.1/62.4/88.8 | 25.9 | 6.62 1.99 0.85 0.71 0.76 1.71 | | Passed |
| | | 3 | 4.00 | 25.2/297/299 | 24.3 | 6.12 1.90 0.82 0.68 0.73 1.56 | | Failed |
| | `d62cb17` | 1 | | | | | | Interrupted by my timeout of 70 s; the other five took 34 to 59 s |
| | | 2 | 4.00 | 39.7/70/157 | 17.9 | 4.94 1.63 0.45 0.31 0.33 0.89 | 0.1 | Failed |
| | | 3 | 3.83 | 44.1/552/561 | 17.8 | 4.60 1.57 0.44 0.30 0.33 0.80 | 0.0 | Failed |
| `kinsale_all_payload`, 0.5 | `d62cb17` | 1 | 5.00 | 31/53.5/95.4 | 14.5 | 4.46 1.98 0.78 0.31 0.33 0.82 | 0.0 | Passed |
| | | 2 | 4.99 | 30.4/49.1/121 | 13.9 | 4.29 1.92 0.76 0.28 0.31 0.76 | 0.0 | Failed |
| | | 3 | 5.00 | 29.4/47/107 | 12.8 | 3.96 1.78 0.70 0.26 0.28 0.70 | 0.0 | Failed |
| `kinsale_short_flows`, 0.5 | `d62cb17` | 2 | 4.99 | 30.5/48/96 | 15.4 | 4.34 2.11 0.93 0.42 0.53 0.99 | 0.0 | Passed |
| | | 3 | 4.99 | 29.2/45.6/98.6 | 14.0 | 4.03 1.90 0.84 0.36 0.46 0.88 | 0.0 | Passed |

The next table lists rounds 1, 2 and 3. Every run of `eager_latency` and `transfer_wait` missed its scenario's limit, which is a p50
of 20 ms and a fraction of 0.1. Both commits' `analyze` read the same capture and wrote 36,821 events.

| Measure | `335842a` | `d62cb17` |
| --- | --- | --- |
| `eager_latency`, p50/p99 ms | 21.4/27.1, 22.9/41.8, 23.6/37.2 | 29.0/50.2, 23.2/42.2, 22.7/40.2 |
| Its core-s/GB | 14.8, 15.7, 16.3 | 19.6, 18.1, 17.7 |
| With store-and-forward and `static_hash`, p50/p99 ms | 51.9/78.2, 49.3/59.6, 51.4/91.8 | 52.4/114, 52.6/77.6, 50.4/81.6 |
| `transfer_wait`, `no_compute_fraction` | 0.309, 0.311, 0.322 | 0.314, 0.330, 0.283 |
| `analyze`, CPU seconds, best of five | 1.211, 1.169, 1.129 | 1.155, 1.243, 1.140 |
| The same, worst of five | 1.385, 1.195, 1.341 | 1.420, 1.358, 1.214 |
| `up`, new cluster, s | 0.64, 0.34, 0.54 | 0.55, 0.75, 0.64 |
| `up`, with results | 0.97, 0.83, 0.93 | 1.08, 1.06, 0.93 |
| `down` | 0.06, 0.06, 0.06 | 0.05, 0.06, 0.05 |
| `send`, 10 KB | 0.02, 0.02, 0.04 | 0.03, 0.03, 0.04 |
| `results`, 10 KB | 0.03, 0.03, 0.03 | 0.03, 0.03, 0.03 |
| `send`, 2 GB | 2.28, 2.30, 2.17 | 1.90, 2.57, 2.25 |
| `results` after it | 0.05, 0.05, 0.05 | 0.15, 0.05, 0.05 |
| `send`, 2 GB again | 0.59, 0.52, 0.49 | 0.47, 0.65, 0.47 |
| `send`, 2 GB on stdin | 3.32, 2.43, 2.64 | 2.69, 3.00, 2.31 |
| `results`, all events | 0.69, 0.61, 0.67 | 0.59, 0.63, 0.57 |
| `export` to files | 0.44, 0.43, 0.34 | 0.35, 0.44, 0.49 |

### Capacities: `cb744bb`

This is the second VM. Each round started from the last round's capacity, and searched in steps of 10% until one load passed and the
next failed, or its time ended. `steal_cores` was at most 0.1. The vCPUs waited for the host for 126 s in the first turn of `335842a`
and the peers, which is therefore pessimistic, and for 3 to 9 s in each other turn.

Each peer figure is the median of three consecutive 3 s windows. Flink had 1 MiB segments, a buffer timeout of 100 ms and 30 s of
warm-up. Pairs are 64 KiB and 4 MiB records.

| Round | TCP chain, Gb/s; core-s/GB | Flink, Gb/s | Core-s/GB | p99 ms |
| --- | --- | --- | --- | --- |
| 1 | 27.3; 8.6 | 13.58, 6.60 | 17.2, 30.6 | 331, 703 |
| 2 | 27.8; 8.6 | 14.25, 6.90 | 17.1, 32.8 | 312, 708 |
| 3 | 30.3; 7.8 | 15.44, 7.53 | 15.5, 28.7 | 304, 686 |

The runs are in the order of execution. Every failed run missed a p99 limit. In the invalid ones, the load generator's p99 scheduling
delay exceeded its limit. No run on either VM reported a lost, repeated, reordered or incorrect result.

| Round, commit | Scenario, scale | Gb/s | Latency | Core-s/GB | Outcome |
| --- | --- | --- | --- | --- | --- |
| 1, `335842a` | `kinsale`, 1.61 | 16.5 | 30.2/77.8/182 | 8.24 | Failed |
| | `kinsale`, 1.46 | 14.6 | 31/54/96.7 | 9.02 | Passed |
| | 2 KB, 2.85 | 4.45 | 378/1471 | 37.7 | Failed |
| | 2 KB, 2.59 | 4.27 | 88.4/200 | 37.1 | Failed |
| | 2 KB, 2.14 | 3.51 | 32.4/44.8 | 39.8 | Passed |
| | 2 KB, 2.36 | 3.87 | 34.8/49.6 | 38.4 | Passed |
| 1, `cb744bb` | `kinsale`, 1.61 | 16.1 | 39.4/61.4/92.9 | 6.76 | Passed |
| | `kinsale`, 1.77 | 17.9 | 43.5/6042/6882 | 7.54 | Failed: 13% busy |
| | 2 KB, 3.8 | 6.21 | 47.5/138 | 25.3 | Failed |
| | TLS, 1.0 | 10 | 39.9/60.9/92.9 | 10.8 | Passed |
| | 64 KiB, 1.61 | 16.1 | 29/47.4 | 7.34 | Passed |
| | 4 MiB, 1.61 | 16.3 | 28.3/78.4 | 6.66 | Passed |
| | All payload, 1.21 | 12.1 | 36.1/54.4/69.1 | 7.99 | Passed |
| | Short flows, 1.1 | 11 | 36.3/60.3/160 | 10.3 | Failed |
| | TLS, 1.1 | 11 | 42.9/67.1/111 | 11.3 | Failed |
| | 64 KiB, 1.77 | 15.4 | 38.2/5921 | 8.02 | Failed: 35% busy |
| | 4 MiB, 1.77 | 18 | 42.1/202 | 7.32 | Passed |
| | 2 KB, 3.45 | 5.65 | 39.8/57.8 | 22.9 | Passed |
| | 4 MiB, 2.14 | 14 | 2156/7186 | 14.7 | Failed: 15% busy, 10.1 s stall |
| | 4 MiB, 1.95 | 16.4 | 463/3342 | 11.8 | Failed: 1.0% busy |
| | All payload, 1.33 | 13.3 | 38/58/91.3 | 8.17 | Passed |
| | Short flows, 1.0 | 10 | 36/63.1/222 | 10.9 | Failed |
| | All payload, 1.61 | 16 | 43/4537/6348 | 8.98 | Failed: 9.4% busy |
| | Short flows, 0.83 | 8.32 | 33.2/52/152 | 11.1 | Failed |
| | All payload, 1.46 | 14.6 | 38/58.6/98.6 | 7.72 | Passed |
| | Short flows, 0.68 | 6.8 | 31.2/49/115 | 12.3 | Failed |
| | Short flows, 0.56 | 5.61 | 30.7/48.7/129 | 14.2 | Failed |
| 2, `335842a` | `kinsale`, 1.46 | 14.6 | 18.6/30.3/49.9 | 7.25 | Passed |
| | `kinsale`, 1.61 | 16.1 | 21.1/37.6/66.1 | 7.08 | Passed |
| | `kinsale`, 1.95 | 19.5 | 25.7/42.4/71.2 | 6.94 | Passed |
| | `kinsale`, 2.36 | 21.4 | 222/1897/8446 | 9.21 | Failed: 1.4% busy |
| | `kinsale`, 2.14 | 21.6 | 28.2/56.4/106 | 6.78 | Failed |
| | 2 KB, 2.36 | 3.87 | 28.3/38.9 | 34 | Passed |
| | 2 KB, 2.59 | 4.24 | 31.7/43.8 | 34.5 | Passed |
| | 2 KB, 3.14 | 5.15 | 39/59.4 | 32.4 | Passed |
| | 2 KB, 3.8 | 6.19 | 109/305 | 31.3 | Failed |
| | 2 KB, 3.45 | 5.65 | 53.5/108 | 32 | Failed |
| 2, `cb744bb` | `kinsale`, 1.61 | 16.1 | 37.1/56.7/90.7 | 5.85 | Passed |
| | `kinsale`, 1.77 | 17.7 | 35.1/55/101 | 5.74 | Failed |
| | 2 KB, 3.45 | 5.65 | 40.1/58.2 | 22.9 | Passed |
| | TLS, 1.0 | 10 | 40.4/61.9/97.7 | 11 | Invalid |
| | 64 KiB, 1.61 | 16.1 | 28.9/46.8 | 7.25 | Passed |
| | 4 MiB, 1.77 | 17.9 | 47.4/351 | 7.73 | Failed |
| | All payload, 1.46 | 14.8 | 37.5/59.2/225 | 7.45 | Failed |
| | Short flows, 0.47 | 4.7 | 30.2/47.8/144 | 15.5 | Failed |
| | TLS, 0.91 | 9.09 | 40.2/61.6/99.5 | 11.8 | Invalid |
| | 64 KiB, 1.77 | 14.4 | 86.6/3387 | 11.4 | Failed |
| | 4 MiB, 1.61 | 16.1 | 35.8/131 | 7.56 | Passed |
| | 2 KB, 3.8 | 6.23 | 42.4/63.2 | 23.3 | Passed |
| | TLS, 0.75 | 7.52 | 37.9/57.3/87.1 | 12.3 | Passed |
| | 2 KB, 4.59 | 7.51 | 53.3/97.1 | 23.3 | Passed |
| | TLS, 0.83 | 8.32 | 37.8/57/86.4 | 11.2 | Passed |
| | 2 KB, 5.56 | 6.24 | 316/13830 | 24.9 | Failed: 49% busy, 18.3 s stall, 21 late chunks |
| | 2 KB, 5.05 | 5.95 | 168/11692 | 26.8 | Failed: 38% busy |
| | All payload, 1.33 | 13.3 | 36.6/55.7/76.5 | 7.56 | Passed |
| 3, `335842a` | `kinsale`, 1.95 | 19.5 | 25.5/41.7/65.2 | 6.84 | Passed |
| | `kinsale`, 2.14 | 22 | 28.3/58.5/269 | 6.73 | Failed |
| | 2 KB, 3.14 | 5.14 | 41.1/67.9 | 32.8 | Passed |
| | 2 KB, 3.45 | 5.67 | 53.4/155 | 31.4 | Failed |
| 3, `cb744bb` | `kinsale`, 1.61 | 16.1 | 37/56.9/71.2 | 5.84 | Passed |
| | `kinsale`, 1.77 | 17.7 | 36/55.4/72.8 | 5.98 | Passed |
| | `kinsale`, 2.14 | 21.5 | 39.7/2622/4603 | 6.19 | Failed: 5.4% busy |
| | `kinsale`, 1.95 | 18.7 | 40.3/6188/8807 | 6.69 | Failed: 12% busy |
| | 2 KB, 4.59 | 7.51 | 55.1/108 | 23.5 | Failed |
| | TLS, 0.83 | 8.33 | 39.8/60.8/96.7 | 12.6 | Invalid |
| | 64 KiB, 1.61 | 16.1 | 29.9/51 | 7.99 | Passed |
| | 4 MiB, 1.61 | 16 | 39/181 | 7.81 | Passed |
| | All payload, 1.33 | 13.4 | 38.7/1241/6117 | 8.29 | Failed: 2.8% busy |
| | Short flows, 0.42 | 4.2 | 30.6/52.7/90.4 | 17.8 | Passed |
| | TLS, 0.75 | 7.53 | 40.2/64.7/131 | 14 | Invalid |
| | 64 KiB, 1.77 | 16.2 | 110/3980 | 9.96 | Failed: 16% busy |
| | 4 MiB, 1.77 | 15.2 | 462/4109 | 12.5 | Failed: 1.3% busy |
| | 2 KB, 4.18 | 6.86 | 47.3/71.1 | 24.1 | Passed |
| | TLS, 0.62 | 6.19 | 36.3/54.6/82.3 | 13.6 | Invalid |
| | TLS, 0.51 | 5.1 | 36.1/58.5/161 | 16.7 | Failed |
| | TLS, 0.42 | 4.2 | 35.7/58.7/141 | 19.9 | Failed |
| | TLS, 0.35 | 3.51 | 34.8/60.9/139 | 23.2 | Invalid |
| | All payload, 1.21 | 12.1 | 36.8/55.9/77.4 | 8.24 | Passed |
| | Short flows, 0.47 | 4.7 | 31/50.1/148 | 16.7 | Failed |

### What the fourth measurement shows

- **The capacity of `kinsale` fell** from 19.5 to 16.1 and 17.7 Gb/s in the two rounds with a quiet host, although it needs less CPU time:
  5.85 core-s/GB against 7.08 at 16.1 Gb/s in round 2. Three of its four failed runs had 5 to 13% busy replies, with the nodes on at most 17
  cores. `335842a` stayed within the limit of 0.1% up to 21.4 Gb/s. That suggests that admission refuses load which the nodes could carry.
  I did not test it with admission off.
- **2 KB chunks gained a third,** at 23 to 24 core-s/GB against 32 to 33.
- **The elephants' p99 has little margin at any load.** It is 71 to 93 ms in the runs of `kinsale` that passed. With TLS, short flows or all
  payload, it also exceeds 100 ms at 4 to 5 Gb/s. Short flows passed one run of eight, although all eight delivered the offered load.
- **TLS collapses at 14 Gb/s,** with stalls of 23 and 18 s in two of three runs. Overloaded 2 KB and 4 MiB chunks each stalled for over 10 s once.
- `eager_latency` takes 15% more CPU time than before, for the same latency.

### Wrong guesses and omissions

- The search assumed that a lower load passes if a higher one does, and treated an invalid run as a failure. It therefore spent its time
  for short flows, and for TLS in round 3, on ever lower loads. Short flows never ran above 11 Gb/s.
- I expected TLS to carry 14 Gb/s, so there is no pair of passing runs with and without TLS at one load.
- I expected ext4 to meet the p99 limit at 4 Gb/s. At that load most of the ingress cost is per message, so the ratio of 0.8 says little
  about the write path. The disk's raw rate was not measured.
- Not measured: the scenarios at their full duration and log size; the passthrough scenarios on `335842a`; latency against Flink at 5 Gb/s;
  `send` from an interface; `export` to PostgreSQL; Suricata; and `8ce7718`. That commit carried 9.5 to 11 Gb/s on earlier VMs with a similar
  TCP chain, which would give a ratio of 1.5 to 1.7.

## 0.3.0 against 0.2.0

`kinsale` at 14 Gb/s, which both releases pass. Elephants are its 40 heaviest streams.

| Measure | 0.3.0 | 0.2.0 |
| --- | --- | --- |
| Core-s/GB, with controllers and etcd | 7.3 (6.8-7.4) | 6.6 (6.2-6.6) |
| Of that, ingress | 3.6 (3.4-3.6) | 3.4 (3.3-3.5) |
| Reassembly | 2.10 (1.95-2.10) | 1.61 (1.54-1.62) |
| The other three stages | 0.85 (0.78-0.86) | 0.82 (0.78-0.82) |
| Sink | 0.58 (0.54-0.59) | 0.53 (0.50-0.54) |
| p50 ms | 39 (38-39) | 37 (36-37) |
| p99 ms | 60 (58-60) | 57 (55-57) |
| Elephant p99 ms | 89 (81-94) | 74 (69-86) |
| `analyze` of `generate --bytes 2GB`, CPU s | 2.09 (1.96-2.11) | 1.22 (1.15-1.25) |

0.2.0 took 0.90 of the baseline's CPU time, which **misses the target of 0.5**, and [batching](event-batching.md#a-latency-budget-per-link)
made its **latency 1.8 times as high**.

## Earlier figures of 0.4.0

These runs took 12 s, with ingress logs of 3 GiB.

Commit `3b846fef` and 0.3.0 each use their own topology file, sink logs of 1 GiB, and a build without profile-guided optimization.
Elephants are the 40 heaviest streams.

| Highest load that passes, in steps of 2 Gb/s | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| Gb/s in each round | 16, 18, 16 | 14, 14, under 14 |

**At 18 Gb/s, 0.4.0 collapsed in four of six runs** on two VMs: 9 to 17% of the chunks got busy replies, and the p99 was 5 to 7 s.
At 16 Gb/s, 0.3.0 delivers the load, with an elephant p99 of 104 to 170 ms. [A noisier VM](data-path-cost.md#against-the-baseline-with-three-holders) gave worse figures for both.

### CPU time and latency at equal load

| At 14 Gb/s | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| Core-s/GB, with controllers and etcd | 7.8 (7.8-7.9) | 7.4 (6.9-7.5) |
| Of that, ingress | 3.7 (3.7-3.8) | 3.6 (3.5-3.7) |
| Reassembly | 2.17 (2.15-2.18) | 2.10 (1.95-2.12) |
| The other three stages | 1.06 (1.04-1.06) | 0.87 (0.78-0.89) |
| Sink | 0.73 (0.73-0.75) | 0.61 (0.58-0.64) |
| p50 ms | 17 (17-17) | 39 (38-40) |
| p99 ms | 38 (38-39) | 61 (60-65) |
| Elephant p99 ms | 59 (56-75) | 94 (77-115) |

The median latency is less than half that of 0.3.0, and the **CPU time is 6% higher**.

### On a contended VM, and with TLS

The later commit `170fed9f` alternated with 0.3.0 in three rounds, while the host withheld 1.2 to 1.9 cores.
On a nearly idle VM, `8993bce7` passed 16 Gb/s in two of three rounds, and 0.3.0 in one; the third had an elephant p99 of 152 ms.

| Load | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| 14 Gb/s: rounds that passed | 2 | 0 |
| Core-s/GB | 7.9, 8.1, 9.1 | A collapse, 8.0, 8.5 |
| p50 ms | 17, 18, 27 | A collapse, 42, 46 |
| 18 Gb/s | One run: delivered, with 1.4% busy replies and a p99 of 453 ms | Collapsed three times |
| 20 Gb/s | Collapsed three times | |
| TLS, 10 Gb/s; one run, without contention | Delivered, with an elephant p99 of 114 ms; 11.7 core-s/GB | 9.4 delivered, with a p99 of 4.6 s; 13.7 |
| TLS, 12 Gb/s; the same | Delivered, with 1% busy replies and a p99 of 213 ms | 11.0 delivered, with a p99 of 5.8 s |

With TLS, 0.3.0 had eight tap processes instead of four, so both load generators had similar numbers of threads.
