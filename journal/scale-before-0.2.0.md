# Figures of scale before 0.2.0

These were the manual's figures until the load control and the data path were replaced. They come from virtual machines, one node per
machine, with the real stages, logs on disks and `log.preallocate=false`. Each is one run unless a count is given.
[Scale](scale.md) names their builds.

## The machines

They have AMD EPYC cores, 4 GiB per core and one network interface. Traffic passes through a user-space tunnel on the
machine's own cores: an ingress machine is 1.15 cores busy when its node uses 0.25. So the cost per packet limits these
results. CPU figures count only the nodes and etcd. The host also withholds up to a whole core from a machine.

| Other machines of this type, all at once; median (range) | 21 with one core | 203 with two cores |
| --- | --- | --- |
| One TCP connection, in and out at once | 511 (309-1,293) Mb/s | 468 (83-1,230) Mb/s |
| Round trip | 1.5 (0.8-2.8) ms | 2.4 (1.1-5.9) ms |
| Synced writes of 1 MiB per second | 172 (130-213) | 138 (48-215) |
| Synced writes of 4 KiB per second | 1,133 (547-1,346) | 619 (136-1,014) |

At 60 Gb/s, each of 60 ingress nodes would receive, send and write 2 Gb/s, which exceeds these rates.

## Power loss and partitions

Sixteen `send` commands each stream 100 MB from a pipe to 18 one-core machines, with TLS, at 56 Mb/s in total. Their spools hold 2 MB, so they cannot
resend older acknowledged data. All machines lose power and their unsynced writes twice. Then one node of every role is
cut off from the other nodes for 12 s, and then another of each and a second ingress node for 8 s; clients reach both sides. Last,
an ingress machine is limited to 4 Mb/s for 40 s.

For all 16 streams, the output of a `results` command that ran throughout, and that of one started afterwards, equal
`analyze` byte for byte.

## 200 nodes on one machine

`failover_storm_200` offers 6 Gb/s to 200 processes on the [32-core machine](../docs/performance.md), with
synthetic stages and logs on tmpfs. They use 23 cores, and every criterion holds. The longest stall is 2.4 s,
and unaffected streams keep 100% of their throughput. In the last 5 s, p99 latency is 43 ms for small streams and 53 ms for
elephants.

## Capacity on 20 and 200 machines

`capacity_200` has 30,000 streams, 40 of them with 30% of the bytes, in chunks of up to 400 kB that are flushed each
second. It has 60 ingress nodes, 30 per stage and 20 sinks, on two-core machines, plus 3 controllers and 30 tap machines.
`capacity_20` is a tenth of it, and ran on seven sets of the same machines at once. A run passes if each class has a p99
latency of at most 100 ms in the 15 s after a warm-up of 17 s.

If latency limits your cluster before CPU does, try `transport.max_batch_interval_ms=0`.

| Nodes | Load | Per node | p99 of small streams | p99 of elephants | Core-seconds per GB | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 0.84 Gb/s | 42 Mb/s | 52 to 79 ms | 70 to 88 ms | 33.0 to 34.8 | 7 of 7 |
| 20 | 1.02 Gb/s | 51 Mb/s | 52 to 87 ms | 71 to 105 ms | 28.0 to 29.9 | 4 of 7 |
| 20 | 1.2 Gb/s | 60 Mb/s | 68 to 110 ms | 83 to 150 ms | 24.3 to 25.6 | 3 of 7 |
| 200 | 7.2 Gb/s | 36 Mb/s | 80 ms | 96 ms | 38.5 | Yes |
| 200 | 8.4 Gb/s | 42 Mb/s | 87 ms | 101 ms | 33.6 | No |

No run lost a chunk or got a busy reply. At equal load, a node among 200 uses as much CPU as one among 20. Its latency is
higher, and the limit is close to these machines' own delays, so the ratio of the capacities is sensitive to it. The 200
moved no stream and about two partitions per second.

**One-core machines have no capacity within the limit** for this scenario. Its rate of chunks does not fall with the load,
and the tunnel's cost per packet fills the ingress and sink machines. Three sets of 20 had an elephant p99 of 167 to 181 ms
at 0.3 Gb/s, and 201 to 283 ms at 0.54 Gb/s.

## Losing machines among 200

`storm_200` ran at 5.04 Gb/s, which is 70% of the capacity. The controller leader's machine was
destroyed with its disk and its etcd member, and then one machine of every other role, all within 3.5 s. Every criterion
holds: the longest stall is 3.1 s, unaffected streams keep 99.9% of their throughput, and replication is complete after at
most 5.9 s.

## From 20 to 1,000 small machines

Each `small_machines_*` scenario has 300 streams and 7.5 Mb/s per node, flushed every 4 s. Nodes have one core and one
port. Among the 1,000, the controllers have four cores, 50 stage nodes share three cores with a load generator, and one
shares eight with the consumer. The 1,000-node runs include the failure; the others have none.

| Two runs each | 20 | 1,000 |
| --- | --- | --- |
| Core-seconds per GB | 144, 140 | 149, 149 |
| The same, without controllers and etcd | 134, 130 | 148, 149 |
| Most resident memory of a data node | 43, 42 MB | 90, 101 MB |
| Most connections: ingress (with 1 and 50 tap sites) | 21, 21 | 84, 86 |
| Most connections: first three stages | 10, 10 | 33, 31 |
| Most connections: classification | 6, 6 | 50, 59 |
| Most connections: sink | 15, 16 | 89, 102 |
| Controllers' traffic per node | 384 kb/s | 84, 82 kb/s |
| Cores of the busiest controller; in its busiest second | 0.02 | 0.31, 0.27; 0.87, 0.51 |
| p99 latency; for the 1,000, the range of the seconds before the failure | 51, 56 ms | 115 to 270 ms |

At 30 s the busiest node of every role and the controller leader stop at once. Their processes are frozen, so peers get no
FIN or RST; the machines stay up.

| `small_machines_1000`, 7.5 Gb/s, 2.9 million chunks | First run | Second run |
| --- | --- | --- |
| Outcome | **Failed** | Passed |
| Ready after | 4.6 s | 16.5 s |
| Duplicate, misordered or wrong results | 0 | 0 |
| Acknowledged chunks without a result when the run ended | **803** | 0 |
| Sent chunks without a reply | **45** | 0 |
| Longest stall (limit: 10 s) | **52 s** | 4.5 s |
| Unaffected streams' throughput (limit: 80%) | 99.5% | 99.4% |
| Unaffected streams that fell below 80% (limit: 0.1%) | **0.56%** | 0.007% |
| Time to full replication | 22.5 s | 5.1 s |

The first run's stall probably came from a defect in how a tap chose its map sources, which is fixed. The records do not prove
that cause, nor that the 803 results would have arrived, and **no fix has run on 1,000 machines**.

## Adding nodes

In `growth_20`, ports of 200 Mb/s limit 20 two-core machines. Under load, two ingress nodes, a reassembly node and a sink
start with empty disks, and 16 s later the load rises by 59%. The four were members before the load began, so they return
under known names. No run had a busy reply or a wrong result.

| Final load | 20 nodes | 24 nodes |
| --- | --- | --- |
| 421 Mb/s | Passed | |
| 486 Mb/s | Failed: p99 1,329 ms | Passed |
| 540 Mb/s | | Failed: p99 114 ms |

## Idle nodes and streams

The difference in resident memory between `idle_streams_60000` and `idle_streams_300`, per stream that a node serves, is
4.5 kB on ingress and 2.3 kB on a sink, each including a backup copy, and 1.7 kB on a stage.

In a local cluster of 198 nodes without streams, a node uses 0.4% to 0.8% of a core, a controller 10% and an etcd member 6%.

## The rated load (simulated)

**Every figure in this section is simulated.** The [simulator](../docs/simulator.md) runs the production protocol
code in virtual time, and charges almost no CPU time for the transport and the log. So these runs show that routing, flow
control, balancing and recovery work at this size, and not that a machine can carry its share.

```sh
build/release/eagerpipe-sim --scenario bench/scenarios/simulated/rated_storm.json
```

The `rated_*` scenarios have 200 nodes (60 ingress, 32 per stage, 12 sinks), each with one shard and four ports of
10 Gb/s. They carry 60 Gb/s in 30,000 streams. Forty elephants send 450 Mb/s each in 4 MB chunks, which take 2, 10, 6 and
8 ms in the four stages; the other streams flush each second. `storm_1000` has 1,000 such nodes and 300,000 streams, but
only 15 Gb/s, flushed every 4 s. Each figure is one run. All passed, with no lost, repeated or wrong result and no busy reply.

| Scenario | Event | Simulated result |
| --- | --- | --- |
| `rated_skew` | None | p99 latency of 59 ms for elephants and 24 ms for the others; the busiest port is at 8% |
| `rated_slow_classifier` | The busiest classifier slows to a third | Elephant p99 is 263 ms over the run, and the longest stall 0.3 s; unaffected streams keep 100% |
| `rated_storm` | One node of every role and the leader fail silently | Longest stall 3.1 s; unaffected streams keep 99.9%; fully replicated after 1.8 s |
| `storm_1000` | The same | Longest stall 1.7 s; unaffected streams keep 99.98%, and none falls below 80%; fully replicated after 1.7 s |

`rated_20_machines` is a tenth of the rated load on 27 nodes. Each pair of hosts carries 0.3 to 1.25 Gb/s, so about half of the placements
cannot carry an elephant, and two ingress nodes have a sixth of the CPU speed. From 25 to 40 s, seeds 31 to 34 had a p99 of 79 to 93 ms for
small streams, and 72, 78, 66 and 4,022 ms for elephants. An elephant falls up to 5 s behind while it [tries other
nodes](../docs/control-plane.md), and in the last run one was still catching up. `rated_20_disks` has half that load in chunks of
400 kB, on disks that write 200 MB/s: 38 ms for small streams and 31 ms for elephants, in one run.

A `rated_*` run of 200 nodes covers 10 to 14 s, and takes 6 to 9 minutes of one core and up to 11 GB. `storm_1000` takes 18 minutes and
25 GB. [The journal](simulator.md#scenario-files) names the builds.
