# Reassembly on the ingress hosts

## The problem

In 0.3.0 every input byte crosses the network three times: from the tap, to the backup, and to reassembly. On 200 virtual machines,
bytes on the network cost three times the CPU time of the code, and the cluster delivered 49.8 of 60 Gb/s. A bare program with the same
load, two copies in memory and no later stages showed that tuning cannot help (140 servers, three rounds):

| Shape of the bare program | Delivered Gb/s |
| --- | --- |
| Three bulk hops, evenly placed | 52.5 |
| Three hops, frames sprayed over any holders | 49.8 |
| Two hops: reassembly on the primary's machine | 57.5 |

At 60 Gb/s, 95 ingress machines each receive and send 1.26 Gb/s. 140 shared ones receive 0.86 and send 0.43.

## A process, not a thread

A prototype ran the stage in the ingress shard's thread, with bytes passed by reference. It saved 9% of `kinsale`'s CPU time alone, and 5%
after other savings. It was rejected: a chunk that crashes the stage would end one holder after another, a slow call would stop
replication, and a plugin could overwrite the log's buffers. So reassembly stays a node of its own, with a `node.host` label.

## The hop within a host

`kinsale` for 11 s on an idle 32-core EPYC VM, without link-time optimization. The variants alternated in three rounds. In the first
round, the VM's CPUs waited 30 s for the host's. Cells are core-seconds per GB in each round.

| Ingress + reassembly nodes; hop | Whole cluster | Ingress and reassembly | p50, ms |
| --- | --- | --- | --- |
| 13 + 7 on own hosts, 14 Gb/s | 7.50, 7.25, 7.09 | 5.75, 5.61, 5.50 | 41, 39, 39 |
| 11 + 11 shared; loopback TCP | 8.72, 6.94, 6.80 | 6.69, 5.39, 5.27 | 39, 35, 34 |
| The same; Unix socket | 8.07, 6.93, 6.55 | 6.15, 5.34, 5.06 | 37, 34, 33 |
| **The same; shared rings** | 7.53, 6.78, 6.61 | 5.68, 5.19, 5.06 | 38, 34, 34 |
| 8 + 8 shared; shared rings | 5.94, 5.88, 6.07 | 4.48, 4.42, 4.57 | 33, 33, 33 |
| 11 + 11 shared, 12 Gb/s with TLS; loopback TCP | 13.98, 13.60, 13.77, all overloaded | 10.84, 10.71, 10.74 | 52, 56, 51 |
| The same; shared rings, which need no TLS | 15.45 (overloaded), 10.56, 10.91 | 11.37, 8.02, 8.29 | 63, 40, 42 |

- On one machine, where the network is nearly free, the shared layout over TCP saves 4% in the two quiet rounds, although it has two more nodes.
- The rings save another 4% of the two roles, and with TLS they decide between overload and delivery. The Unix socket is 0 to 8% behind.
  It also needs privileges or a raised `net.core.wmem_max` for a buffer of that size. It is in `experiments/unix_socket_hop`.
- **Wrong guess:** that the kernel's copies and its TCP code were most of the hop's cost. Removing the kernel saved only 0.2 core-s/GB.
  In a profile of a whole run at 0.7 Gb/s, start included, all `memmove` calls of all shards were 2.3% of the samples, and the wake-ups' socket
  calls 0.3%. Letting the stage read the ring in place would remove one of those copies, and was not built.
- The number of nodes matters more than the hop, because a busier shard does more per wake-up.

A ring is copied into and out of, so the stage never sees the buffers that ingress logs or sends to followers, and cannot change a frame after its
checksum was checked. The memory is sealed against truncation. A ring starts again at its first byte whenever it is empty, so a size of 2 MiB
costs only the pages of the largest backlog.

The peer is found by an abstract Unix socket whose name derives from the cluster, the label and the advertised address. That needs no
change in the transport, and equal labels on different machines simply find nothing and use TCP. Choosing by the map's labels instead would
have needed an error path for that case. The kernel's user check replaces TLS.

## The topology for 32 cores

`kinsale` for 11 s with direct snapshots, before the partition balancer was restrained. One run at 18.3 Gb/s, which all passed, and two at 22, which all failed.

| Hosts; ingress + reassembly shards each | Core-s/GB at 18.3 | p99: small; elephants | Busiest ingress node, cores per shard | Refused at 22 |
| --- | --- | --- | --- | --- |
| 12; 1 + 1 | 6.76 | 32; 57 | 0.64 | 26%, 15% |
| 9; 1 + 1 | 6.02 | 38; 74 | 0.75 | 10%, 28% |
| 7; 2 + 1 | 7.03 | 32; 64 | 0.61 | 13%, 58% |
| 9; 2 + 1 | 7.63 | 35; 65 | 0.54 | 40%, 35% |
| 5; 2 + 2 | 6.74 | 42; 85 | 0.77 | 13%, 32% |

Ingress costs about 1.7 times as much as reassembly, so two ingress shards per reassembly shard looked right, but each further shard raises the
cost per byte. The topology has 11 hosts of 1 + 1, between the cheapest layout and the one with the lowest latency. The failures at 22 had thousands of moves,
and do not rank the layouts.

## Placement

The earlier rule moves streams off any shard that is 5% above its share. That would undo locality, because the primaries' load is uneven. So a shard
beside a producer sheds only with a standing delay or above 90%, and takes streams only below 80% or its share.

Simulated: 8 + 8 nodes, 1,610 streams, reassembly limited by CPU. Cells are the p99 in ms of small streams; of elephants. One seed, or the range of three.

| Case | Own hosts | Shared hosts | Bytes that leave their host |
| --- | --- | --- | --- |
| 40% utilization | 18; 28 | 17; 24 | 0 |
| 65% | 41; 65 | 36; 54 | 0 |
| 80% | 72; 134 | 60; 116 | 18% |
| 65%, two shards per node | 78; 91 | 61; 100 | 4% |
| 60%, one node at half speed | 47; 66 | 49; 52 | 5% |
| 65%, a silent crash of both roles | 485; 1,846 | 415; 122 | 2% |
| 55%, eight slowdowns of 1 to 4 s | 213-365; 385-1,105 | 108-299; 404-911 | 12-13% |
| 65%, and a surge of 80% more | 89-103; 768-952 | **122-196**; 571-769 | 7-8% |

The cost is in the last row: in an overload, small streams' p99 is up to twice as high, with four to five times the moves. The cause was not traced.

Streams return by ordinary moves, which take a checkpoint. The pause before that reuses the doubling ejection time of a failed peer, so it also
bounds causes that the load reports do not show, such as a node that lacks a plugin. With the eight slowdowns:

| Returns | p99 of small streams | Moves | Bytes that leave their host |
| --- | --- | --- | --- |
| None | 79-299 | 495-747 | 28-36% |
| After 7 s | 79-276 | 949-1,512 | 24-27% |
| **After 2 s** | 108-299 | 1,403-1,856 | 12-13% |

Returns double the moves, hardly change the tail, and more than halve the traffic that the design is meant to remove.

## The runner

Two processes share a host's emulated ports through a mapped file with the ports' reservation times, which the shards of one process already shared as
atomics. Splitting the rate between the two would have been wrong, because ingress needs nearly all of it.

A run that ended within a collapse had reported 39,521 lost chunks and 33 incorrect results, while one that drained had none. The checker
counted a result as incorrect if its acknowledgment had not arrived yet, and could not tell a stalled chunk from a missing one. It now compares such a
result like any other, and asks ingress what it still holds. Both cases still fail the run.
