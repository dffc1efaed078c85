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
