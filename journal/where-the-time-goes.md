# Where the time goes

This entry is about one machine. [The full size](full-size.md) has its own.

## Release 0.4.0 at its capacity

The profile-guided build of `4eb0116e` at 22 Gb/s on a quiet Zen 3 VM, as the median of three runs of 12 s that passed. A typical chunk took 20 ms against a limit of 1.1, and the slowest 1% from 39 ms, or 69 for elephants.

| | Ingress | Reassembly | Decode | Features; classification | Sink | Generator |
| --- | --- | --- | --- | --- | --- | --- |
| Cores after the warm-up | 8.0 | 4.8 | 0.9 | 0.5; 0.5 | 1.4 | 2.8 |
| The busiest shard: in the warm-up; afterwards | 83%; 76% | 75%; 46% | 88%; 29% | | 81%; 47% | |

That is 7.0 core-s/GB with the generator, against [the limit](#how-the-limit-is-counted) of 4.0, and the capacity is a third of that limit's 64 Gb/s. [The warm-up saturates the machine first](warm-up-limit.md), and ingress next.

## An earlier commit on faster cores

`1901eab6` at 32 Gb/s on an idle Zen 5 VM with 32 vCPUs, in one run of 14 s that passed. A typical chunk took 17 ms, and the slowest 1% from 32 ms.

| | Ingress | Reassembly | Decode | Features; classification | Sink | Generator |
| --- | --- | --- | --- | --- | --- | --- |
| Cores after the warm-up | 7.3 | 4.8 | 0.9 | 0.5; 0.5 | 1.3 | 3.0 |
| The busiest shard: in the warm-up; afterwards | 71%; 71% | 71%; 48% | 93%; 31% | | 66%; 45% | |

That is 19 of the 32 cores, or 4.6 core-s/GB with the generator. The limit below was counted on slower cores. At 36 Gb/s, all three runs got busy replies. At 40 Gb/s without admission,
the small streams had a p99 of 86 ms and the elephants 481, with the busiest ingress shard at 94%. So admission's reaction to a short saturation comes first, and one ingress shard's CPU time next.

## 0.4.0 against 0.3.0

Busy cores by role for `kinsale` at 14 Gb/s, as the median of three alternating runs of 12 s on one 32-vCPU VM. [Capacity](capacity.md#earlier-figures-of-040) has the method and the ranges.

| | 0.3.0, `ad1fa52a` | `3b846fef` | The same with two holders |
| --- | --- | --- | --- |
| Ingress | 6.31 | 6.50 | 6.36 |
| Reassembly | 3.68 | 3.79 | 3.83 |
| Decode, feature extraction and classification | 1.53 | 1.85 | 1.86 |
| Sink | 1.07 | 1.27 | 1.16 |
| Controllers and etcd | 0.31 | 0.31 | 0.31 |
| Core-s/GB of the nodes; of the generator | 7.37; 1.12 | 7.82; 1.06 | 7.71; 1.05 |
| Typical chunk; slowest 1%, ms | 39; 61 | 17; 38 | 16; 32 |

With the generator, that is 2.2 times the limit of 4.0 core-s/GB, which was counted for 0.3.0's three TCP hops on another VM. The capacity is 16 Gb/s, a quarter of that limit's 64.
At 18 Gb/s the nodes and the generator use about 20 of the 32 cores, yet four of six runs collapsed, with 4,900 to 7,100 stream moves against about 200 in the two that passed.
[The data path's fifth pass](data-path-cost.md#fifth-pass-shared-hosts-direct-snapshots-and-sends-by-reference) has the profile by activity, and what stands in the way.

### With grants, handovers and the archive's labels

`170fed9f` against 0.3.0 at 14 Gb/s, in the two rounds in which neither collapsed. The host withheld about 1.5 cores. [The cost of ingress](ingress-cost.md) has the profile by activity, and each change's gain.

| Core-s/GB | 0.3.0 | `170fed9f` |
| --- | --- | --- |
| Ingress | 3.90, 4.16 | 3.88, 4.29 |
| Reassembly | 2.24, 2.40 | 2.22, 2.47 |
| Decode, feature extraction and classification | 0.95, 1.00 | 1.08, 1.24 |
| Sink | 0.68, 0.73 | 0.78, 0.89 |
| All nodes; the generator | 7.96, 8.49; 1.22, 1.30 | 8.13, 9.12; 1.14, 1.32 |
| Typical chunk; slowest 1%, ms | 42, 46; 69, 76 | 18, 27; 37, 115 |

At 20 Gb/s the warm-up collapsed in each round: 25 to 27 cores were busy, 12 to 14 more threads waited for one, and the busiest ingress shard was at about 90%. With 13 pairs of nodes
and a fourth decode and sink node, 21 to 22 threads waited. On idle VMs and without admission and moves, earlier commits passed 18 Gb/s in all 10 runs with the usual topology.

With the packet archive on, one run without contention passed 14 Gb/s at 7.93 core-s/GB, of which ingress took 4.09.

## The profile of 0.3.0

The remaining sections are the first profile of the main job, at 309f80f2. It was not repeated for 0.4.0.

**This is not the full size.** That is 60 Gb/s on 200 machines, and only one was available: an idle VM with 32 AMD EPYC vCPUs. It ran all 30,000 streams, with the real stages
and the load generator, over loopback TCP without TLS. Logs were on tmpfs, so no real disk or network interface is measured. No run lost, repeated, reordered or changed a result.

## The table

A and B have 32 node processes, and each ran three times; a range covers the three, and other figures are from the first. C has the 200 node processes of `rated_200`. It ran once, and is formally invalid,
because the load generator's p99 delay was 11 ms.

| | A: 10 s of the full rate | B: about the most within the latency limit | C: all 200 nodes |
| --- | --- | --- | --- |
| Offered | 60 Gb/s; 63.9 GB with the ramp | 18 Gb/s for 20 s | 5 Gb/s for 20 s |
| **It took** | **30-32 s**, at 20-23 Gb/s while the load lasted | Typical chunk **38-40 ms**; slowest 1% from 59-65 ms, and from 93-123 ms for elephants | Typical chunk 129 ms; slowest 1% from 633 ms |
| **The limit** | **10 s**, the input's duration; 7.9 s of CPU time | **1.1 ms** for a small stream's chunk, and 6 ms for an elephant's | About 1 ms |
| Core-s/GB of the nodes and the generator; the limit is 4.0 | 9.1-10.4 | 8.2-8.5 | 48 |
| Ingress nodes finished: half; 90%; last | 30; 31; 31 s | 21; 21; 21 s | 21; 21; 21 s |
| Reassembly, decode, feature extraction, classification and sink, each | 31; 31; 31 s | 21; 21; 21 s | 21; 21; 21 s |
| Bytes delivered: half; 90%; last | 12.5; 24.6; 32 s | As offered | As offered |
| Until 90% of the nodes had finished, the 32 cores: computing | 36% | 33% | 57% |
| Sending; receiving | 15%; 9% | 13%; 7% | 19%; 9% |
| Log files; other kernel code | 2%; 4% | 2%; 3% | 2%; 10% |
| Idle, or outside these processes | 35% | 43% | 4% |
| Ingress loops: running; waiting for a core; asleep | 57%; 8%; 35% | 55%; 2%; 43% | 12%; 70%; 17% |
| Reassembly loops | 71%; 4%; 25% | 62%; 1%; 37% | 9%; 77%; 14% |
| The other stages' loops | 24-44%; 9-10%; 46-67% | 18-31%; 2%; 67-80% | 10-14%; 66%; 19-23% |
| Sink loops | 44%; 11%; 45% | 43%; 2%; 54% | 15%; 69%; 16% |
| Of the sleep, the poll batcher's; the rest is `epoll` without input | 53-92% | 87-95% | 14-91% |
| A mean small chunk waits | 7.5 s at its tap, 0.35 s for admission and 0.17 s in links | 25 ms in links, 10 ms for backups, 4 ms for delivery and 2 ms in stages | 85 ms in links, 57 ms in stages, 47 ms for backups and 35 ms for a route |
| Why the last were last | Waiting for others: the slowest 1% spent 21 of 22 s at their taps, 62% of it behind one ingress node | Small chunks: most waits are longer, the sink's backup by 8 ms. Elephants: 63 of 129 ms for credit or a route | Too few cores, and more work: the busiest reassembly node got 2.4 times the mean |

No machine was slower than another, and there was no fault. In A and B no role's last node had more than 1.13 times its mean input.

## How the limit is counted

Each byte needs three TCP hops (tap to primary, and primary to backup and to reassembly), two log writes, and the analysis. Later hops carry about 2% of the bytes, and are left out.
Each cost is the median of three runs on all 32 cores at once.

| Step | Measured with | Core-s/GB |
| --- | --- | --- |
| A TCP hop, both ends | 16 pairs of `iperf3 -n 8G -l 256K` | 0.78 |
| A log write | 32 `dd bs=256K conv=notrunc` over tmpfs files, less their reads of `/dev/zero` | 0.19 |
| The analysis | 32 `eagerpipe analyze` of `generate --bytes 2GB` | 1.25 |

The sum is 4.0 core-s/GB, or **64 Gb/s** on 32 cores. The analysis is today's code and no bound of the hardware; without it the limit is 94 Gb/s.
A chunk's limit is nine hops of 0.1 ms emulated delay, plus its own time: 53 kB at 4.0 ns per byte, or for an elephant 4 MB of analysis, which overlaps its transfer.

## What stands in the way

The machine delivers at most 23 Gb/s, which is 2.8 times from the limit. At 22 Gb/s, 3% of the chunks already get busy replies, and one of B's runs missed the elephants' limit of 100 ms.

- **CPU time per byte, mostly in user code.** In B, ingress computes for 1.5 core-s/GB, which the limit does not count at all. The four stages compute for 2.5, twice what `analyze` needs, and the generator for up to 0.9.
  Sending, receiving and files take 3.4 against the limit's 2.7.
- **Latency is batching.** B's loops sleep for 37 to 80% of the time, nearly all of it on purpose, and stages account for 2 of a chunk's 44 ms. [That saves CPU time](event-batching.md).
- **A backlog drains unevenly.** After A's input ends, the nodes' busy cores fall from 22 to 10, and the last tenth of the bytes takes 7 s instead of 2. The longest time for which a stream had no result was 10, 22 and 24 s;
  [0.2.0 has such stalls in an overload too](figures-of-0.2.0.md#capacity-of-020). Why some taps wait while cores are idle was not isolated.
- **Many nodes cost much more per byte.** C takes 44 core-s/GB in its nodes. How much of that is a cost per node, and how much is contention for cores, needs separate machines.

## Method

`bench/profile_scenario.py` prints the finishing times, the loops' states and the cores by activity. A node has finished in the second in which it has received 99.9% of its bytes, so B and C show no tail.
Loop states come from `schedstat` and `wchan` four times a second, activities from `perf` stacks at 49 Hz, and the chunks' waits from the report's `tails`. The profiler's own cost was not subtracted.

```sh
sudo unshare -m bash
mount -t tmpfs -o huge=always,size=110g tmpfs /dev/shm
jq '.nodes.ingress.log_limit_bytes = 3221225472 | .drain_timeout_s = 120' bench/scenarios/kinsale.json > job.json
bench/profile_scenario.py a job.json --topology bench/topologies/kinsale.json --load-scale 6 --duration 10
bench/profile_scenario.py b job.json --topology bench/topologies/kinsale.json --load-scale 1.8 --duration 20
jq '.nodes.ingress.log_limit_bytes = 536870912 | .nodes.sink.log_limit_bytes = 268435456' job.json > small-logs.json
jq '.nodes | map_values({count, worker_count: 1})' bench/scenarios/rated_200.json > nodes.json
bench/profile_scenario.py c small-logs.json --topology nodes.json --load-scale 0.5 --duration 20
```

## The code of the last three stages

A profile of the decode, feature extraction and classification nodes at 14 Gb/s on Zen 3 has 37% in the kernel. No function of a stage exceeds 1.1% of those nodes' samples, which is 0.15% of the job;
the largest are `FeatureProcessor::write_snapshot` and the two `process_record`. Scheduling and the delivery of frames rank above them. `stage_cost` gives the three stages 0.22 ns per byte together, so they were left as they are.
