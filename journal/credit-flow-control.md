# Credit-based flow control

## Problem

Eager push sends before the receiver asks, so one slow stage collects gigabytes (`transport.credits=false`: a blocked
receiver with an 8 MiB pool takes all 20 MB that `CreditTest.WithoutCreditsMemoryPassesTheLimit` offers). The fix must
bound memory, isolate 30,000 streams, and add no round trip to a chunk. One reserved 256 KiB window per stream would be
7.7 GB per hop, so a stream window cannot be a promise of memory.

## Prior art

From the project's survey of these systems; none was run here.

| System | Mechanism | What we took |
| --- | --- | --- |
| Flink | Exclusive buffers per channel, floating buffers by announced backlog | A standing grant plus demand; not per channel, where memory grows with the streams |
| QUIC | Cumulative stream and connection limits; grants are irrevocable | Two cumulative levels. We add a reclaim, so idle peers hold little |
| HTTP/2 libraries | Discarded data leaked connection credit | Link credit is spent per frame on arrival, so closing a channel cannot leak it |
| CockroachDB | Tokens leaked or returned twice across reconnects | Credit lives and dies with one link; a test checks that both ends agree at rest |
| Homa | Unscheduled bytes need no grant | No round trip for a chunk, but inside a reserved grant |

## Design

- **Link credit is memory.** Used bytes plus 1.25 x promised bytes (the pool's rounding) never pass the input reserve.
  Grants ahead of demand stop at 4/8 of it, links with a long queue at 6/8, with a short one at 7/8. The last eighth is for
  links whose items are all consumed: on ingress, taps that wait for the backup share the reserve with replication.
- **Stream windows are advice.** They are overcommitted: 256 KiB, times a factor of up to 32 while the consumer keeps up,
  and halved for each eighth of the reserve in use beyond the first. If blocked streams still exhaust the reserve, they are
  closed after two link timeouts and replayed.
- **Output.** A link holds at most half of the free output reserve, so a dead peer leaves two thirds.

## Fixed or demand-driven

`eagerpipe-mesh-simulation`, seed 1: 12 x 12 nodes, 4 x 250 Mb/s ports, virtual time. Elephant p99 in ms.

| Pool | Sizing | Load 50% | 75% | 90% |
| --- | --- | --- | --- | --- |
| 256 MiB | demand-driven | 17.3 | 27.7 | 51.2 |
| 256 MiB | fixed | 17.5 | 27.4 | 51.9 |
| 8 MiB | demand-driven | 19.6 | 37.7 | 87.9 |
| 8 MiB | fixed | 22.8 | 45.8 | 111.9 |

With plenty of memory they are equal. Demand-driven is the default because it is 14 to 21% better when memory is scarce.

## What failed

- **The receiver guessed whether the sender was window-limited**, from bytes received but unreported. It cannot see queued
  or in-flight bytes. A flag from the sender, with the change to admission below, took a second 4 MB chunk over a 1 ms
  round trip from 4.5 to 3.4 ms (simulated).
- **One admission queue for both traffic classes.** Ten recovery channels filled the link's share of the output reserve, so
  the scheduler's priority never saw live data: recovery kept 841 of 1,000 Mb/s. It now stops at half of the room.
- **Halving a window whenever it was half full** makes the slowest stage oscillate around an empty queue. It now shrinks
  only if the queue takes over 20 ms. This is reasoned, not measured: `eager_latency` gave 22 ms before and 24 to 25 ms
  after, on a machine whose load made runs of one build differ by 28 ms.
- **A shrinking window stranded admitted data** at the sender, where blocked streams then held the link's room. Queued
  items now keep the window that admitted them.
- **Frames behind a gap** were not counted as a link's queue, so a client could pin memory by skipping a sequence number.
  They count now, and a gap of four link timeouts closes the link.

## Not built

Receiver-granted recovery shares: the shares are enforced by the sender, which sees a loaded receiver only as delay.
