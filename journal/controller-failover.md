# Failure detection and controller failover

## Problem

Streams of a failed ingress or sink node stall until the map changes. The goal is 1 s after a crash and 3 s after a silent
failure, and the storm scenarios kill the leader and its etcd member at the same moment. A detector that is this quick
must still not evict healthy nodes on a starved machine.

## Options

All times are from the signal until a survivor has the new map, with 3 nodes per role, no stream load, and a load average
of about 50 on 32 cores.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where heartbeats go | To the leader only: after its silent failure each node needs a link timeout to find the next, which then needs a grace period. Not built. | To all controllers. The leader used 0.10 cores at 200 nodes and 0.35 at 1,000. |
| A closed link | Down at once: a connection reset would move every partition. | One new connection. If it fails and the node was just heard, the process is gone: 0.10 to 0.12 s, against 1.42 to 1.47 s by timeout. |
| A starved controller | A grace period after each long tick. | A clock that advances at most 100 ms per tick. |
| "Heard after the failure" | Comparing times: a heartbeat in flight proves nothing. | The survivor must report the map version that shows the failure. Nodes report at once on a new map. |

**Taking the lead.** The first version waited for the 2 s lease. etcd also extends leases when its own leader changes.
Since the map is written by compare-and-swap, the lease protects nothing, so a standby now replaces a leader that its own
detector sees as failed. Old and new alternated:

| Leader, its etcd member and an ingress node | Wait for the lease | Preempt |
| --- | --- | --- |
| SIGKILL | 3.23, 3.59, 2.15, 3.65, 3.74 s | 0.88, 0.16, 0.69, 0.66, 0.76 s |
| SIGSTOP | 3.58, 3.47, 3.80, 3.48, 3.47 s | 1.59, 1.59, 1.66, 1.56, 1.64 s |

The same change cut the write timeout from 2 s to 0.7 s; that was not measured by itself. The cost showed at 1,000 nodes:
a standby preempted a leader that was busy with the first map. The deposed leader's next write failed, as intended.

## What went wrong

- **Saving the map once per second** to save CPU lost the last change: `consumer create`, `down`, and the loss of etcd's
  data left no copy with the consumer. Nodes now append every delta at once, which also avoids encoding snapshots.
- **Version 0 meant two things**: no map, and the initial map with its pipeline. The first delta omitted the pipeline, and
  every node crashed. A peer without a map now always gets a snapshot.
- At 1,000 nodes a follower that did not have the first map yet was reported as unreachable, and lost its partitions.
  Reports now count only against a node that has confirmed the map. This was not measured again at that size.
- The first `up` took 2.4 s, against 0.6 s for a restart. etcd members that start together query each other before they
  serve. Starting each after the previous one has its log gives 0.44 to 0.92 s.
- With TLS the members never formed a quorum, and logged nothing at level `error`. etcd checks a peer's source address
  against its certificate, and the source on loopback is 127.0.0.1.

## Addresses of a local cluster

Ports that are free at creation may be taken at a restart, and etcd's peer URLs are hard to change. Each cluster takes a
random address in 127.0.0.0/8 instead, so only a listener on the wildcard address can conflict.

## etcd's memory

A 30-minute fault run failed its check for flat memory on etcd: 96 to 131 MB over 8,464 map versions. etcd 3.4 keeps
5,000 Raft entries after each snapshot, and the option that lowers this came later (etcd pull request 15033). Each entry
was a whole map. With an 8 MB model that would have been 40 GB, and `deployment.md` left `--snapshot-count` at 100,000.

The experiment creates and deletes a consumer through the leader of `eagerpipe up` with 256 partitions, and starts or
cancels a drain every 400 versions. One run each; resident MB of the median member:

| Map version | 2,000 | 4,000 | 6,000 | 10,000 | 20,000 |
| --- | --- | --- | --- | --- | --- |
| Whole maps | 57 | 80 | 97 | 98 | 103 |
| Deltas | 46 | 52 | 57 | 57 | 59 |
| Deltas and `GOGC=20` | 34 | 35 | 37 | 38 | 39 |

So the guess was right: memory grew until the log was full. Deltas alone still grew by a quarter, which the check would
refuse. `GOGC=20` was not run without deltas. A single cumulative delta beside the snapshot was rejected on paper, because its
mean size is half of its limit.

## Failover times of release 0.1.0

Its failure timeout was always 1.5 s. Local clusters without stream load, on a 32-core machine that other work kept at a load average of about 50. The time runs
from the signal until a surviving ingress node has a map in which the failed one holds nothing.

| Failure, 3 nodes per role | Time | Runs |
| --- | --- | --- |
| SIGKILL of an ingress node | 0.10 to 0.12 s | 3 |
| With the leader and its etcd member | 0.16 to 0.88 s | 5 |
| SIGSTOP of an ingress node | 1.42 to 1.47 s | 3 |
| With the leader and its etcd member | 1.56 to 1.66 s | 5 |

| Nodes (one run each) | `up` | Leader's CPU at rest | SIGKILL of an ingress, a stage and a sink node, the leader and its etcd member |
| --- | --- | --- | --- |
| 200 | 2.5 s | 0.10 cores | 0.97 s |
| 1,000 | 21.5 s | 0.35 cores | 2.4 s |
