# Multi-port hashing

## Problem

Forty elephant streams carry 30% of the bytes. A hash per stream puts several on one port while its neighbors idle, and no
stream can exceed one port. Ports may be unequal or fail, and the transport may learn that only by measuring (I4).

## Prior art

From the project's survey of these systems; none was run here.

| System | Mechanism | Lesson |
| --- | --- | --- |
| ECMP, Presto | Hash per flow; uniform cells | Stripe frames, but uniform striping ignores load |
| CONGA, DRILL | Remote congestion feedback; shortest local queue | Local queues miss the receiver's port, so report its load |
| Linux MPTCP | Least queued bytes / rate | A slow path blocks the shared window; resend elsewhere |
| Mooncake TENT | Least (in flight + slice) / bandwidth, with probes | The closest; estimates of unused ports go stale |

## Design

Each path estimates its rate as bytes queued / delay beyond the link's base round trip, and keeps 4 ms of that in flight.
A frame is a quarter of the window. It goes to the weighted rendezvous winner among the paths that would finish within
1.25 x the earliest + 0.25 ms. The weight is the rate times (mean / port load)^4 at both ends.

A window sized by delay alone would collapse when the peer is merely scheduled late. Such a peer answers several
acknowledgment requests at once, and a slow port never does, so twice that burst is added to the window. A simulated
receiver that runs for 1 ms in 10 gets over 85% of its ports.

## A slow port that many light links share

`faults/set_port_rate.json` failed once in 11 runs: an unaffected elephant got nothing for a second. Twenty more runs
passed, but most had the failed run's other symptom: the slow port's receive side stayed at 100% while the other port was
at 22%, and p99 was above 1 s. Each link saw its own path as empty, its 6 kB frames gave no rate sample, and a sample is
capped at 50 ms anyway. Now a delay beyond that cap postpones the path's predicted finish by as much.

| Ten runs each, at once, on real processes | p99 latency, median (range) | Longest stall | Runs in which streams moved |
| --- | --- | --- | --- |
| Before | 976 ms (414 to 1,173) | 0.66 to 1.08 s | 3 |
| After | 408 ms (247 to 584) | 0.55 to 0.83 s | 0 |

The original failure did not recur in either version, so that this was its cause is an inference: the queue made stages
move streams, 55 in the failed run. Forty seeds in the simulator did not show the standing queue. At f1f9cd2, 20 of 20 runs
passed without a move, with p99 from 238 to 959 ms.

## Policies

`eagerpipe-mesh-simulation`, seed 1: one hop of the skew scenario, 12 x 12 nodes, 4 x 250 Mb/s, virtual time. Cells are
p99 of small chunks / p99 of elephant chunks in ms / busiest port over the mean.

| Policy | Load 50% | 75% | 90% |
| --- | --- | --- | --- |
| `load_adjusted_hash` | 10.4 / 17.3 / 1.04 | 18.1 / 27.7 / 1.02 | 32.6 / 51.2 / 1.02 |
| `least_queue` | 9.9 / 17.0 / 1.14 | 17.7 / 26.6 / 1.09 | 32.3 / 52.1 / 1.04 |
| `frame_hash` | 13.6 / 27.7 / 1.03 | 30.7 / 59.8 / 1.03 | 83.4 / 478 / 1.05 |
| `static_hash` | 24.9 / 78.4 / 1.87 | 60.7 / 2,385 / 1.36 | 96.9 / 3,809 / 1.19 |

One stream over real TCP and emulated ports, Mb/s, median (range) of three alternating runs of 1 s. Other jobs shared the
32 cores; the load average is given because it decides the result.

| Policy | 4 x 1,000, load 30 | 1,000 + 500 + 250 + 100, load 30 | 4 x 1,000, load 108 | Unequal, load 108 |
| --- | --- | --- | --- | --- |
| `load_adjusted_hash` | 3,866 (3,810-3,879) | 1,801 (1,778-1,806) | 3,429 (3,374-3,837) | 1,611 (1,510-1,820) |
| `least_queue` | 3,905 (3,813-3,927) | 1,779 (1,761-1,788) | 3,626 (3,221-3,941) | 1,753 (1,727-1,755) |
| `frame_hash` | 2,358 (2,321-2,371) | 619 (610-651) | 2,286 (2,116-2,340) | 928 (690-988) |
| `static_hash` | 988 (975-994) | 100 (99-100) | 919 (758-958) | 94 (92-97) |

The runs at load 30 precede the change to acknowledgments below. `least_queue` is as fast as the default: most of the gain
comes from the late choice and the per-path windows, which both have. The default balances ports better (1.04 against 1.14
at half load), which leaves headroom for a surge, so it stays. The baselines share the link's frame order, so a slow port
also delays `static_hash` streams on other ports; separate connections would do somewhat better.

## What failed

- **A base round trip per path.** A path that opens under load measures its ping behind a queue (6.9 ms against 0.22), then
  overestimates its rate 2.5 times and keeps a 12 ms queue. The base is now common to the link.
- **New cross pairs started at 1 Gb/s.** Each sent 244 KiB into a 12.5 Mb/s port and held back all other frames: 670 of
  762 Mb/s. They now start at the rate of the slowest path that shares a port.
- **Resending on any answer** sent duplicates to a peer that had only been paused. A prompt pong is now required.
- **Unbounded delay samples.** After a 10 s pause the link ran at a quarter of its rate for 300 ms. Samples stop at 50 ms.
- **An acknowledgment for every frame beyond half the window.** In the mesh at 50% load, 81,000 of 220,000 data frames asked
  for one. Two requests per window, and not counting frames that have probably drained, gave 24,000, and 231,000 writes
  instead of 292,000. The same change raised the target queue from 2 to 4 ms; small-chunk p99 went from 9.3 to 10.4 ms.
  Spacing the requests by half the window then cost a 10 ms round trip 22% of its rate; they are spaced by half the queue.
- **Cross pairs for equally slow direct pairs** are not detected. Opening them on any backlog would quadruple the sockets
  of an overloaded cluster.

## Cost

Two five-hop chains, three alternating runs at load 54 to 68: 0.59 (0.56-0.63) core-s/GB per hop and 21.5 Gb/s, against
0.49 (0.48-0.49) and 22.7 Gb/s for bare TCP with CRC-32C. CRC-32C is 15% of our profile: a hop checks on receipt and
computes again on sending, where the bare chain computes once. The rest is nearly all kernel.

## The transport alone

These runs predate `335842a`, [carried checksums](zero-copy-sends.md) and [record batches](chunk-cost.md).
On a 32-vCPU AMD EPYC VM over loopback, while other jobs kept the load average between 35 and 70. Median (range) of three
runs of `eagerpipe-transport-bench --tcp-port 21300` with the options shown.

| Measure | Options | Result |
| --- | --- | --- |
| One stream, four 1 Gb/s ports | `--port-rates-mbit-s 1000,1000,1000,1000` | 3,906 (3,901-3,967) Mb/s, 98% |
| One stream, unequal ports | `--port-rates-mbit-s 1000,500,250,100` | 1,801 (1,775-1,824) Mb/s, 97% |
| One node, four 10 Gb/s ports, in and out at once | `--hops 2 --shards 6 --streams 4 --port-rates-mbit-s 10000,10000,10000,10000` | 39.5 (39.5-39.6) Gb/s, 99%, on an idle machine |
| CPU per hop, 4 MB chunks | `--hops 5 --shards 2` | 0.59 (0.56-0.63) core-s/GB; a bare TCP chain with CRC-32C takes 0.49 |
| CPU per hop, 2 KB chunks, saturated | `--hops 2 --streams 3000 --chunk-bytes 2000` | 2.11 (2.09-2.16) us per chunk |

The runs with port rates also had `--port-delay-ms 0.05`.

## Cross pairs on trial

Through a whole cluster, one stream on ports of 1,000 + 500 + 250 + 100 Mb/s got 84% of their sum. The runs of 1 s above had
ended before cross pairs opened. With the same slow ports at both ends, cross pairs add no capacity, and a frame on any of
the seven pairs with a 100 Mb/s end holds back the others. `balancing/one_stream_unequal.json`, one run each:

| Version | Mb/s |
| --- | --- |
| Cross pairs after a second of backlog | 1,547 and 1,563 |
| The same, and a stream window that shrinks at 100 ms of queue instead of 20 | 1,632 |
| No cross pairs | 1,728 |
| Cross pairs stay only if they gain 5% within a second; the next trial is 20 s later | 1,760 |

The simulator gave 1,749 with cross pairs, so it did not show this.

## On real processes

[The comparison](node-selection.md#policies-of-that-design) through a whole cluster agrees with the mesh simulation: `least_queue`
has the default's latency and a worse balance, so the default stays.

## Probing a slow path

On 5 Mb/s ports, a link's oldest frame sometimes waited for 3 to 8.5 s. A log of the paths showed why. A path that was avoided for its delay
got no samples, so its estimate doubled every 400 ms. At 395 MB/s it took 1.6 MB at once, and the receiver held all later frames back.

| Version | Longest delay in each run of one bulk stream |
| --- | --- |
| No doubling while a path is stalled | 1.6 to 1.9 s in three, and 5.4 s in one: the avoided path was healthy |
| **Chosen:** the smallest window while the last sample was over 50 ms | 1.7 to 1.9 s in six |

The rest is a new path's first window, which assumes 1 Gb/s.

## Jitter

The rate estimate is a mean, so jitter that averages over 4 ms shrinks a window to its minimum although no queue stands. Virtual
machines whose host withholds CPU time have such jitter. The window now follows a decaying maximum of the samples, up to five times
their mean. The choice of a port still uses the mean.

| Window | Simulated: one 500 Mb/s port, up to 6 ms of jitter each way | Mesh at 50%: p99 of small and elephant chunks | Machines: elephant p99 in three alternating rounds |
| --- | --- | --- | --- |
| 4 ms of the mean rate | 371 Mb/s | 10.7, 17.4 ms | 6.8, 1.4, 0.2 s |
| 20 ms of the mean rate | 493 | 21.3, 33.4 | 13.6, 0.6 s; the third was not recorded |
| **Chosen:** 4 ms of the peak rate | 493 | 11.0, 18.1 | 3.8, 0.4, 1.2 s |

The machines ran `scale/rated_20` for 12 s with `static_hash` and a quarter of the small streams' bytes. Their host withheld up to 2.4 of 4
cores, and that varied more than the versions did. In two earlier pairs, 20 ms gave 0.4 and 3.4 s against 3.3 and 5.8. So only the
simulation shows the gain of the chosen version clearly.

That was too little. On 200 machines, the sockets of lagging elephants were all limited by the application: round trips were 10 to 55 ms, and a path had 100 to 400 kB
in flight. Runs vary too much to compare, so the variants then alternated every 3 s within one run of 100 s, on 55 machines that lost a median of 0.4 and up to 2.1 cores.

| Window | The elephant of a tap that lost 2 cores, Mb/s | Small chunks' p99, ms: whole; tap to primary; replication | Mesh at 50% and 90%: small chunks' p99 |
| --- | --- | --- | --- |
| 4 ms of the peak rate | 122 | 911; 175; 430 | 11.1; 32.8 |
| At least 1 MB, as the limit | 339 | 383; 84; 182 | |
| The peak kept ten times as long, and up to 20 times the mean | 203 | 364; 147; 154 | 11.5; 39.8 |
| Plus twice the jitter | 303 | 408; 124; 188 | 13.3; 35.5 |
| Plus four times the jitter | 268 | 384; 130; 174 | 15.4; 57.9 |

Jitter is the mean difference between a sample and the delay that its queue predicts, so a path's own queue adds none. **Chosen:** three times the jitter, without the samples over 50 ms,
on shards that have sent a frame at 320 Mb/s, and at most 16 ms of that rate. On slower ports the frames of other links look like jitter: with ports of 100 Mb/s, the streams that
a failure spared kept only 66 to 77% of their throughput in 4 of 16 seeds, and with the condition at least 95% in all. A bound from each path's bytes in flight over a round trip did not prevent that.
A simulated port of 1 Gb/s that delays a quarter of the time by 20 ms now carries 728 instead of 443 Mb/s. A stream window that shrinks at 300 ms of queue instead of 20 gained nothing.
