# The map for 30,000 taps

## Problem

Every C++ tap had a second TLS connection for the map. It got five confirmations per second, which cost a sink 0.07 cores per 1,000 taps, and every version of the whole map.
Nodes confirm only while they have a leader, so without one each of 400 taps changed its source 0.9 times per second. For 30,000 taps that extrapolates to 27,000 handshakes per second.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A message "alive, without a leader" | A node that is cut off says the same, so the client must still search. It keeps the second connection and the confirmations. |
| Fetch the map only after a failure, as the Python client does | The tap's map can be months old by then, and a snapshot of 50 kB per tap takes seconds on a shared slow link. |
| A map that has only the tap's partitions | Every new stream and every change of source needs rules for a map that is current in parts. |
| **Whole versions, on the ingress link, but only when one concerns the tap** | Chosen. The tap always has a consistent map, at most 32 versions old. `MapChangeLog` gives a delta from any of the last 128. |

Confirmations exist to find a current source before a failure. A tap now looks for one at the first sign of a failure instead: a silent or slow link, a closed channel or a long refusal.
The holders' elections need no map, so that search has time. A tap on a network with delays over 500 ms keeps its map link.

## Results

Real `send` processes with TLS on a local cluster of 21 nodes, with all controllers paused; one run each.

| | New connections per second |
| --- | --- |
| Before, 400 taps | 360 |
| After, 200 taps | 140 |
| After, 1 tap | 148 |

**Wrong guess: all of those connections were the taps'.** The rest are the nodes', which try each paused controller on four ports, and three peers. They do not grow with the taps. A node that
backed off would miss the next leader's first 1.5 s and be declared down, so that was left.

**Wrong guess: a silent link is the only sign that is needed.** With an ingress port at 5% of its rate, maps waited in that node's queues. Unaffected streams then fell below 80% of their
throughput in 5 of 18 simulated seeds, against 1 of 18 with the map link. With a queue delay of 200 ms as a further sign, none did.

**Not built: versions that share their unchanged partitions.** At 14 versions per second, the thread that copies, saves and reports maps took 4% of a core on an ingress node. Fewer versions save more.

## 30,000 TLS connections

Question: do `kinsale`'s 30,000 streams keep their latency when each has its own TLS connection, and do all flow within 30 s when they connect at once? One machine cannot tell, because
10,000 handshakes saturate its load generator. The layout is `scale/rated_20` with six nodes for each later role, and eight tap machines.

With 40 sites and TLS, that layout had a p99 of 190 ms at 5 Gb/s. With 30,000 it measured nothing: each tap machine ran its 3,750 sites on one thread, which was saturated. The load generator now starts a thread per 250 sites.

The second attempt used the machines of `rated_200`, with `kinsale`'s 10 Gb/s, and opened all 30,000 TLS connections at once. Every stream flowed within 4 s, and the p99 fell from 3.4 s in the first second to 184 ms in the fifth.
From second 25 on, small streams had a p50 of 30 ms and a p99 of 283 ms. **That run is invalid,** because the generator's p99 delay was 301 ms, and it has no counterpart with 40 sites. So the first question is open.
The sites of one thread share their map client, which separate taps would not.

## Connections that multiply

The third attempt had 14 ingress shards on four-core machines, from which the host withheld 0.5 to 1 core, and 5 Gb/s. With 40 sites that delivers everything, at a p50 of 65 ms.
**With 30,000 it collapsed, and had not drained after 400 s.** Each shard had up to 26,000 connections for its 2,143 taps. The remedies for a failure all took a slow process for one:

| Remedy | Trigger | Connections | Change |
| --- | --- | --- | --- |
| A link tries the peer's other ports | No answer for 75 ms, or data that waits for 100 ms | 4 times | It waits 0.4 s, or 1.5 s in a handshake, while `TCP_INFO` shows that the peer's kernel answers |
| A tap asks the other holders | Busy replies for 2 s | 3 times | Not if the reply says that the primary is confirmed |
| The same | A silent link | 3 times | Not before its handshake has ended |
| A tap opens a link to a new primary | Each move | One more, for good | A link without streams closes after 5 to 10 s |

The first two alone did not help: with 28 shards, and all taps connecting at once, it collapsed again. A handshake takes about 0.8 ms, and a shard ran all that were ready before its other input.
So it was silent for up to a second, every tap that it had already accepted searched, and the followers got those handshakes in turn. The links between nodes timed out behind them, and the controller
took nine of 14 ingress nodes for cut off. A shard now runs its clients' handshakes in turns of at most 10 ms, and a third of its time if it is saturated. Nodes offer an ALPN name and skip that queue.

| Rejected | Why |
| --- | --- |
| Handshakes on another thread | A node may have one core, and the session would have to change threads. |
| The newest handshake first | A node's then waits least, but only by chance, and the first taps starve. |
| No search while a tap has nothing unacknowledged | A chunk that awaits its commit would learn of a silent primary 1.1 s later. |
| Never try another port while the kernel answers | An emulated or proxied port answers although it has failed, and a tap then stalled for 1.7 s. |

`scale/taps_30000` has 28 ingress machines of six cores, so it also has more capacity than the runs that collapsed. One run each, with the last option of the table above, which waits longer than the one that was kept:

| Sites | Small p50; p90; p99, ms | Elephant p50; p99, ms | Ingress cores | Longest stall, s |
| --- | --- | --- | --- | --- |
| 40 | 33; 63; 117 | 90; 375 | 12.4 | 1.1 |
| 30,000, over 8 s | 34; 68; 188 | 108; 953 | 15.5 | 3.9 |
| 30,000 at once | 51; 141; 1,370 | 156; 6,797 | 16.2 | 10.1 |

All at once, every stream flowed after 11 s. **The p99 is not kept,** but both runs with 30,000 sites are invalid: the load generator's p99 delay was 54 and 655 ms, because its threads apply each map for 250 sites.
At once, a shard still had four connections per tap for some seconds.

## The fixed costs of a link

With one chunk per tap and second, and 1,000 taps per shard, the simulator counted these per chunk. On real nodes the ticks took about a tenth of such a shard's time.

| | Messages to ingress | From it | Ticks of the link |
| --- | --- | --- | --- |
| Before | 3.6 | 3.0 | 25 |
| With all three changes below | 2.7 | 2.0 | 5.3 |

- On a shard with over 256 links, a light tap's link without work is ticked every 240 ms, as on an idle shard. Whether it is due is in an array, so a skipped link costs no cache miss.
- Such a link's credit grant waits for the chunk's reply. That saves only 0.1 messages, because half of the chunks exceed the standing credit of 16 kB and ask for more.
- **Not adopted:** a tap with nothing unaccepted pings after 1.2 s, which saves a message each way (`experiments/deferred_pings`). It changes the timing of every tap's link, and was not checked against the scenarios of slow nodes.

The load generator's sites now tick at different instants, as separate machines do.

**The aim is still missed: no run with 30,000 sites is valid.** On one 32-vCPU VM, `kinsale` with TLS at 6 Gb/s had a p99 of 43 ms for small streams and 88 ms for elephants with 40 sites, and used 15 cores.
With 30,000 sites and all three changes, **it collapsed**, whether they connected within 8 s or at once: after 20 s, 14% and 9% of the due chunks were accepted, and the machine was saturated. One run each, without a profile or a run of the earlier build.
The suspect is the handshakes: the load generator's 128 threads verify 30,000 certificates at a higher priority than the nodes, and a starved shard makes its taps search. The 55 machines above absorbed that.
A run with a ramp of a minute would tell the steady state from the start.

## Paused controllers

A paused controller's kernel accepts connections. Each node tried it on four ports every 1.9 s, which filled its accept queue with closed connections.
When three resumed after five minutes, the leader declared nine of 52 nodes down. A handshake with a controller now waits for up to 60 s while keepalive probes are answered, so it completes
as soon as the process runs. A machine that has failed or rebooted fails the probes within 3 s, and the attempts continue as before.
The search among peers for a newer map slows down to one attempt per minute, until one of the node's links fails.

With 400 real taps and paused controllers, the whole cluster then opened 28 connections per second instead of 142. Once a node's three sources shared the eight quick attempts, it opened 19, against an aim of 20,
and the holders' CPU time did not rise, instead of by 50% (one run each).
With 30,000 sites, 35 s without controllers caused 20 new connections per second, nearly all on one starved tap machine. Five minutes ran only before these changes: no stream was refused, and 470 connections opened per second.

Five minutes then ran with 100 `send` processes, on two cores of an overloaded machine. All kept running, and ended with 100 sockets, all of which they had at the start. They opened 104 others meanwhile, sampled every 2 s, which is
0.003 per tap and second; the whole cluster opened 14.5 per second, and the holders' CPU time did not rise. With 400 taps beside six simulators on those cores, they opened 4,088 and kept only 257 of 878: a starved node still makes its taps search.
