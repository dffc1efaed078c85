# Slow holders

## Problem

Two simulator seeds stalled a stream for over 10 s. In one, a primary's only port fell to 5%; in the other, its disk took 80 ms
per write. The controller knew only absolute limits: 200 ms per write, and a follower that is 2 s late. Lower limits would
remove overloaded nodes, which [once caused a collapse](data-path-cost.md).

Any change alters a seed's random numbers, and with them the fault's target, so both seeds passed before the fix worked. I used
a sweep instead: the generator's lasting schedules with over 15 MB of load, with the fault forced onto one of the first two
ingress or sink nodes. The fault is a sole port that falls from 200 to 10 Mb/s, or 20 to 200 ms more per write.

## Options

| Option | Result |
| --- | --- |
| Compare delays with the peers' | Not built. A healthy node with more load than its peers also has the longer delay. |
| Remove any node with a backlog while its peers have none | Not built. One hot partition would be passed around for ever. |
| **Chosen:** compare the rate during a backlog with the peak that the node or its peers have reached | A node with a backlog runs at its capacity. If that is the usual peak, it is overloaded, not slow. |

A lightly loaded node proves a high rate too: by a write's bytes over its duration, and a frame's bytes over its round trip. A
sample counts as a backlog only if the delay is 16 times the lateness of the sampling timer, so a lack of CPU does not. A link counts only
if its frames wait in the network, since a follower's disk also fills the link's queue. That check came from reasoning: without
it, one bulk stream on healthy disks would remove its backup.

## Attempts

Schedules with a stall over 10 s, of those run; each half with `--busy-shards`.

| Version | Slow port | Slow disk |
| --- | --- | --- |
| No detection, and no admission for starved streams | 111 of 800 | 117 of 800 |
| Detection at a quarter of the peak, unless most nodes have a backlog | 44 of 800 | 0 of 800 |
| Unless most nodes are slow, because a slow follower gives its primaries a backlog too | 3 of 800 | 0 of 800 |
| The fastest frame of a fixed window, not a decaying maximum; received bytes count | 7 of 1,600 | 0 of 1,600 |
| The backlog counts only while throughput is low; a third of the peak | 0 of 2,000 | 3 of 2,000 |
| The sink's fences and releases get a turn | 2 of 2,000 | 0 of 2,000 |
| Removing the wrong end of a link is corrected once | 2 of 2,000 | 0 of 2,000 |
| Each removal restarts the backlog times, so that no stale one causes a correction | 0 of 2,000 | 0 of 2,000 |

In the last row the longest stall has a median of 2.1 s, a p99 of 6.6 s and a maximum of 9.3 s. The same schedules guided
these changes; [the simulator's journal](simulator.md) has a run on new ones.

Nearly all of the later failures blamed the wrong end of a link. That needs a primary with one follower in use, so only clusters
with a few partitions or streams meet it. Frames from before the fault made the slow primary look fast. My first guard against a
lack of CPU averaged the timer's lateness; single preemptions then hid a slow port for 7 s.

## Starvation

Schedules in which every disk is slow, or a stage is, showed four more causes. No node can be replaced in them.

| Cause | Fix | Longest stall in 6 seeds, without and with it |
| --- | --- | --- |
| Admission refused the newest streams for as long as the overload lasted | A stream without a backlog gets a chunk in every 4 s | Over 10 s; 4.9 s |
| The sink retried fences, cursors and releases by timer, and waiting results had always refilled the write buffer by then. Routes could not attach, and the log filled. | They wait in the log's queue, and releases go first | 8.5 s; 4.1 s |
| "The backup does not answer" meant that nothing had committed for 150 ms, which a large chunk or the primary's own disk also causes | The backup's link has taken nothing for 150 ms, or 1 s for a starved stream | Not measured alone |
| A writer that was served went back to the front of a queue of up to 17 | It goes last | Not measured alone |

Twelve streams of 500 kB chunks through logs that write 1 MB/s still stall for over 10 s. One round takes 6 s there, and taps
open their streams again after 4 s without a reply. That is the capacity limit of P3.

## The return of a slow holder

An impaired node got its partitions back after 10 s, because nothing else could show that it had recovered. If it had not, streams
that had never used it stalled, and the [promise check](promise-check.md#the-third-check) measured 47 to 73% for unaffected streams.

| Option | Result |
| --- | --- |
| Return a few partitions, and double them | Not built. A node at 5% looks healthy until it has too many, so some streams always find out. |
| Probe, and require a third of the peak rate | Not built. On loopback, or with a disk's burst credit, a healthy node never reaches that. |
| **Chosen:** probe with the node's share of the present load | A healthy node can always pass. It also tests reachability and a full disk, which had the same defect. |
| Probe every new node too | Not built. An operator adds nodes during an overload, when the peers that echo the probe are slowest. |

The probe counts the bytes that any peer has returned, so a busy peer cannot fail it. The map's format is unchanged: a new leader
probes each node that has no copies.

Real processes, one run of 40 s each, with the fault from 4 s on. In all, the node was removed once and stayed out. When the fault
ended at 22 s, the node was back within 3 s.

| Fault | Longest stall | Unaffected throughput | Before |
| --- | --- | --- | --- |
| Ingress ports at 9%, 5%, 1%, 0.1% | 1.4, 2.7, 3.6, 3.5 s | 1.0, 0.99, 1.0, 0.99 | 0.47 at 5%, 0.73 at 1% |
| Sink ports at 5% | 2.5 s | 1.0 | |
| 150 ms per write at a sink | 3.6 s | 1.0 | |
| 150 ms per write at ingress | 3.1 s | **0.76**; 1.0 in three later runs | 0.82 |

### Further causes

[Lasting faults](gray-failures.md) at a higher load showed four more. The figures are simulated, with ingress ports at 45%.

| Cause | Change | Unaffected throughput or stall, without and with it |
| --- | --- | --- |
| A node that is cut off for 4 s in 10 passes any probe while it is up | Hold-down | 0.48; 0.98 |
| A slow node carries fewer bytes, so byte balancing gave it more partitions | A node with a backlog is no target | Ports at 35%: 0.71; 1.0. At 5%: 0.83; 0.93 |
| Above a third of its rate a node was never removed, however far behind it fell | The only node with a backlog for 4 s is removed | Ports at 35%: 8.9 s; 2.3 s. Down for 0.7 s in 1.2: 46 s; 4.0 s |
| A flapping node reports only while its ports work, when its backlog is smallest | A late heartbeat counts as a backlog | On real processes: 4.4, 7.8 and 10.9 s; 3.5 to 4.9 s in five runs |

### Catch-up as recovery traffic

With the surviving ingress ports at 80%, unaffected elephants are accepted up to 1.3 s late while the affected streams send their
backlog. I tried to make a reconnected stream yield until it has caught up: on the tap's link, and in the queue for the ingress log.
The real runs shared the machine.

| Version | Mean of six simulated faults | Real, survivors at 80% | Real, survivors at 60% |
| --- | --- | --- | --- |
| No change | 0.90 | 0.67, 0.70, 0.86 | 0.93, 0.96, 0.98 |
| In the tap | 0.92 | 0.72, 0.76, 0.86 | 0.89, 0.91, 0.94 |
| In ingress | 0.90 | 0.69, 0.82, 0.95 | 0.89, 0.94, 0.96 |
| In both | 0.91 | 0.78, 0.92, 0.93 | 0.84, 0.89, 0.94 |

None reaches 0.8 in every run, and all are worse at the lower load. I concluded that the limit was capacity, which was wrong: half of
the affected streams have lost only their backup, and never reconnect. **Chosen:** in ingress, every stream of a partition that has
lost a holder yields for 10 s, after its first chunk. These runs alternated, on a later build.

| Version | Ten simulated faults | Real, survivors at 80% | Real, survivors at 60% |
| --- | --- | --- | --- |
| No change | Mean 0.91, minimum 0.79 | 0.79, 0.81, 0.84, 0.90 | 0.89, 0.94, 0.95, 0.96 |
| By partition | Mean 0.96, minimum 0.84 | 0.80, 0.89, 0.91, 0.94 | 0.98, 1.0, 1.0, 1.0 |

My first comparison gave 0.14 to 0.83 for all versions, because four clusters had used up their ten cores.

### Defects of these changes

The first was seen on virtual machines, and the [promise check](promise-check.md) found the others.

| Defect | Fix |
| --- | --- |
| A probe filled a 4 Mb/s port's queue until heartbeats failed, and being down ended the impairment | Its window starts at 8 KiB per peer, and an impairment outlasts being down |
| A drain returned a node that failed its probes | A draining node counts as healthy, so the drain waits |
| After a second failure, a repaired node stayed out for the rest of its 10 s | It returns at once |
| One mistimed frame gave a 12.5 MB/s port a peak of 29 or 210, and a healthy node at 83% was removed | The third fastest of 12 samples counts, and the median peak decides whether the peers have room. Peaks were then 11.6 to 17.5, and three runs removed no node. |

### A leader change

A new leader knew no hold-down or impairment. It probed each node without copies at once, and a flapping node passes while it is up.
The [promise check](promise-check.md#the-fourth-check) measured 0.36 for unaffected streams. That run is now `lasting/flapping_holders.json`.

| Option | Result |
| --- | --- |
| A new leader holds down every node without copies for 10 s | Not built. It shortens a hold-down of 20 s or more, and delays a node that has only restarted. |
| Standbys derive the hold-downs from the maps | Not built. A restarted controller has seen none, and a map shows no impairment. |
| A field per node in the map | Not built. Every node and client would receive what only a leader reads. |
| **Chosen:** an attachment after the map's fields, in the stored updates only | An older controller ignores it. After an update without one, a new leader probes as before. |

Controllers share no clock, so the attachment has its own, which stands still from a leader's last write until the next one starts. A change
of the state alone therefore causes a write. Without that, a failure from days ago would count as recent. The cost is one more map
version, 170 s after a restart. The leader's measured peak rates are still not stored.

| Unaffected throughput | Before | After |
| --- | --- | --- |
| Simulated | 0.37 | 1.0 |
| Real processes, three runs | 0.46, 0.43, 0.36 | 0.93, 0.94, 0.97 |

The two versions ran at the same time on 3 and 4 cores of a shared machine. The last two runs of each were invalid, because the load
generator's p99 scheduling delay was 11 to 12 ms, with a limit of 10.
