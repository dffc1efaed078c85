# The transport's rules and timeouts

[The manual](../docs/transport.md) explains the model. This is each rule of 0.4.0, with its threshold and the reason for it.
[Multi-port hashing](multi-port-hashing.md), [flow control](credit-flow-control.md) and [batching](event-batching.md) have the measurements.

## Behavior

| Signal | Action | Reason |
| --- | --- | --- |
| A link carries more than a light load, or a large chunk | It opens a connection on every port, and closes them when idle. | A light link then costs one socket and few wake-ups. |
| A backlog lasts on unequal ports | It tries cross pairs (local port i, remote port j), and keeps them if they raise its rate. | A fast port may face a slow one. |
| A connection can take data | It gets a frame of about 1 ms of port time, chosen by a rendezvous hash that is weighted by measured rate and both ends' port load. A port that would finish clearly later is skipped. | A late choice follows the live load. |
| A connection makes no progress | Its frames are resent on another, later if the link has queues or if a recent resend was unnecessary. | A port failure resets no stream, and duplicates must not feed a congestion. |
| A frame takes long to arrive | The receiver reports its progress every 40 ms. | A slow link is not a silent one. |
| Acknowledgments come at irregular times, and the ports are fast | The connection's window, of 4 ms at its rate, grows by three times that jitter. | A machine that is short of CPU time delays every frame, without a queue. |
| Frames queue for over 500 ms | The connection's window shrinks, down to 16 KiB, where a client's starts. For a C++ tap whose [D](#timeouts) is over 1 s, both are 4 KiB. | Control messages wait behind that data. |
| A Python tap's frames queue for over 500 ms, for a whole round trip | Its window, which starts at 8 KiB, falls to a quarter, down to 2 KiB. Only then does it measure its base round trip anew. | It cannot tell a longer path from the queue of other taps. |
| Frames queue for over 100 ms | The link keeps one frame of excess traffic in flight, apart from its minimum share beside live traffic. | Live frames of all links wait in a port's queue. |
| Frames queue for over 10 ms | Excess channels to ingress or to a sink use a quarter of their stream credit. | Data that only waits there would take the port from replication. |
| The lowest round trip has been constant for 3 s, and 10 ms above the link's base | Data frames pause until a ping without frames in flight is answered, ever less often. If that is no faster, the base rises. | After a change of the network's route, distance would count as a queue, and windows would stay at their minimum. |
| A link has a lasting backlog | A channel queues what the link sends in 300 ms, and at least 64 KiB. | Many streams share a replication channel in their order of arrival. |
| A connection reaches another process or shard than the map names | It is refused. | Addresses are reused, and a route must not skip a stage. |
| The last connection ends, or the peer is silent for a [timeout](#timeouts) while an answer is due | The link closes. Idle links are pinged: every 0.6 s, or every 5.6 s if a reader's link has had no message for 15 s. | A silent peer must not hold memory. |
| A sender needs more **link credit** | The receiver reserves memory and then grants it. Idle grants are reclaimed. | Memory is bounded. Replication has its own reserve, because it drains the others. |
| A link runs out of credit with frames in flight | It asks for their size in addition, which doubles its window, up to a quarter of the reserve. Beyond a round trip of 10 ms that is half, and stream windows grow in proportion to the round trip. | Windows follow the bandwidth-delay product, within the reserve. |
| A channel's consumer keeps up, or memory fills | Its window of **stream credit** grows, or shrinks. | A blocked stream blocks no other. |
| Blocked channels exhaust the input reserve | They are closed, and their streams are sent again. | Their data can be recomputed. |
| A shard is busy | It batches small output, reads and log writes, for up to 4 ms per link. From 55% to 85% utilization, that rises to `transport.max_batch_interval_ms`. Large chunks and credit never wait; replies to taps wait up to 40 ms. | A wake-up costs more than a small message. |
| A stage sends the snapshot of a periodic checkpoint | Its link sends once per 40 ms, unless a move or a fast stream needs it sooner. | No result waits for it. |
| A node sends pieces from 16 KiB to a node, without TLS | It passes their pages by reference (`vmsplice`). The pool replaces pages that no acknowledgment has freed. | That halves the cost of a large send. |
| Frames wait for their shard, or a saturated shard's timers are late | Its send queues and windows grow, up to 4 times. | The ports stay busy between its turns. |

A frame's checksum is combined from its items' [original checksums](../docs/replication.md#checksums), without reading the bytes. Rate
estimates use the kernel's arrival timestamps, so a busy peer does not make a port look slow.

## Timeouts

Each timeout counts time without progress. Any byte is progress, also a part of a frame, a TLS record or a handshake. T is
`transport.link_timeout_ms`. D is the longest recent wait of a client's link that ended with an answer; it fades over a minute,
and a client takes the highest of all its links. Between nodes, D is 0. A client leaves a failed node as soon as it has a map
that says so, whatever D is; on a slow link, that map can take seconds. A link that times out raises D to a quarter of its initial timeout, or of its current one if that is lower.

| Where | Without | Time | Then |
| --- | --- | --- | --- |
| Connecting client | Progress of the handshake | As the next row, and at least 5 s | The link closes |
| Node that connects to a controller | Progress of the handshake | T; up to 60 s while the controller's kernel answers | The link closes |
| Node that opens a feedback link to ingress | Progress of the handshake | 2 T | The link closes |
| Either end | Any input, while an answer is due | T + 8 D, at most T + 30 s | The link closes |
| Client or last stage | Any input from a primary, while an answer is due | A quarter of the previous row, plus two round trips | It [asks the other holders](../docs/protocol.md#locator-service-9) for a successor |
| Sink | Any input from a reader, while an answer is due | T + 30 s | The link closes |
| Either end | Data, while an acknowledgment, a missing frame or a credit return is due | 3 T more than for any input | The link closes |
| Either end | Progress on one connection | 75 ms and more with queues; up to about 4 s more with D; for a client 0.4 s while the peer's kernel answers | Another port is tried |
| Client | Any input, while an answer is due | T + 4 round trips; up to 2 s more with the link's own D | It opens another connection for the link, or replaces its newest one |
| Node | A complete Hello; this one counts the total time | 5 s | The connection closes |
| Client | A message from its map source | 700 ms plus 2 D, at most 3 s more. For a source's first message, D is that link's own, and 2 s replace the 700 ms if the client has no map or has tried 8 sources. While no stream fails, that then doubles up to 64 s. | It tries other sources, and keeps this one until one connects |
| Client | Any part of the first map, after its host names are resolved | 10 s; `--timeout-s` or the library's `timeout` if D is not 0 | Exit status 12 |
| Tap | A reply to a request that has arrived | 4 s, and more with D | It opens the stream again |
| `send`, `results`, `export --once`, libraries | Transferred bytes or results, of any of `export`'s jobs. A tap's incomplete frames count for 4 minutes. | `--timeout-s`, or the library's `timeout` | Exit status 11, or an exception |
| `export` at its end | The sink's confirmation of the cursors | 3 s + 2 D | The next run repeats them |
| Commands that use the admin API | A connection, or any byte of a request or reply | 3 s | Another controller is tried, for 10 s |

## Limits

- The clients of one tenant get a part of what is still free on a shard, so their sum is bounded, and some is left for other tenants and for the nodes.
- An iteration of the event loop handles a tenant's OpenStream requests up to 512, 16 ms, or 128 KiB of replies. The rest wait for the next.
- A shard keeps the latest 2,048 incomplete handshakes.
- Cross pairs open only if the direct pairs carry unequal rates. If every direct pair has one equally slow end, they do not.
- All ports to one peer are assumed to have about the same delay.

## Benchmarks

`eagerpipe-transport-bench` measures the throughput and CPU time of the transport alone, over real sockets.
`eagerpipe-mesh-simulation` compares the policies on skewed traffic in virtual time. See [their options and results](multi-port-hashing.md#the-transport-alone).
