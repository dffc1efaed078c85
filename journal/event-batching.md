# The cost of a small chunk

## Problem

`kinsale.json` has 30,000 chunks per second at any rate. At 5 Gb/s the cluster already used 13 cores, about 430 µs per
chunk, and eight ingress shards were saturated at 10 Gb/s.

## Roofline

On this 32-vCPU machine, `tcp_chain` costs 0.6 core-seconds per GB and hop when every vCPU is busy. A byte crosses three
full hops (tap, backup, reassembly), is written twice to tmpfs (0.2 to 0.45 each), is checksummed six times on ingress
(0.25 to 0.5 together), and is hashed with SHA-256 (0.55 to 1.0). That is 3 to 4 core-seconds per GB, or 22 to 30 cores at
60 Gb/s before any cost per chunk. A chunk causes about 15 sends and as many receives; 20 TCP segments were counted. At 10
to 15 µs per call on cold sockets, 30,000 chunks per second need 9 to 13 cores. So 60 Gb/s does not fit on one such machine
while each chunk is a message of its own on each link.

The profile is flat. Its top entries are wake-ups (`try_to_wake_up` in `sendmsg`) and first touches of cold state.

## Tried

Single runs of a 10 s `kinsale.json`, on a machine that other jobs shared. Unchanged code varied by about 10%.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| A busy loop sleeps instead of waking for each packet, 0.5 ms | Cores of the three light stages, 20 Gb/s offered | 5.2 | 3.9 | Yes |
| The same, 1 ms against 3 ms | Cores of all nodes at 16 Gb/s | 16.6 | 14.3 | No: at most 1.5 ms, see below |
| The same, 1 ms | `passthrough_64k` at 5 Gb/s: cores; p50 | 11.7; 4.2 ms | 10.1; 7.6 ms | The interval follows the loop's load |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | p50 of an overloaded run | 1,648 ms | 1,020 ms | No: it was noise, see below |
| mimalloc with huge pages instead | The same; memory above the buffer limit | 1,020 ms; none | 903 ms; 233 MB | No |
| Frames of at least 192 KiB, and longer runs on one port | Cores at 16 Gb/s | 13.5 | 13.7 | No |
| Three followers per shard instead of 16 | Ingress cores at 16 Gb/s | 6.4 | 5.3 | No: a failure would raise three survivors' load by a third |
| Visiting each stream every 400 ms instead of 100 ms | Profile share | 0.35 cores | not measured alone | Yes |
| Checkpoints of small streams every 2.5 to 5 s instead of 1 s | Longest stall in `failover_storm` | 5.1 s | 7.6 s, with other changes | No: 1.5 to 3 s |

The interval is at most 1.5 ms because a path keeps only 4 ms of queue, and both ends sleep.

## Wrong guesses

- Small frames looked like the cause, since rate estimates include scheduling delay. Larger ones gained nothing.
- The glibc setting for huge pages was in use for an hour before I looked at `AnonHugePages`: it was 0, because shard threads
  use other arenas. An allocator that really provides huge pages, within the memory limit, is still to be tried.
- A run that passed at 16 Gb/s with 13.5 cores later failed with 23 cores, also on older code. The machine had become slower:
  `tcp_chain` fell from 63 to 40 Gb/s. Run it beside every measurement.
- For half an hour the runner did not preallocate the logs. Page allocation was a third of the ingress time under load, and
  looked like a collapse of the transport.

## Not tried

Fewer checksum passes, `sendfile` for the backup, `io_uring`, ingress and reassembly on one node, and acknowledging several
sites' chunks in one wake-up. The largest remaining item is the number of sends per chunk.

## A latency budget per link

At 20 Gb/s, `kinsale` made 200,000 socket writes per second for 30,000 chunks. Their cost is mostly cache misses: an ingress node had up to
279 connections, and the payload evicts their state.

| Writes per second | Count | Change |
| --- | --- | --- |
| Taps | 45,000 | None: a link has only 58 chunks per second |
| Replies to taps | 29,000 | 10,000 were for low credit. When many links shared the reserve, a grant stayed under half the window, so every read caused a frame. Credit is now low relative to the last grant. |
| Replication; routes from ingress; feedback | 47,000; 23,000; 15,000 | The interval follows the square root of the number of such links, from 6 to 12 ms |
| Between stages | 39,000 | They were at 25% utilization, where nothing was batched. Batching now also follows the chunk rate, and such a shard reads and sends once per 6 ms. |

Frames also stay on one connection for 2 ms of port time instead of 32 KiB, and a link's state is prefetched during the read.

Consecutive single 8 s runs at 20 Gb/s on a 32-vCPU VM, with preallocated logs of 2 GiB on tmpfs. The last two rows are one binary, which had
[`vmsplice`](zero-copy-sends.md); the first is older, and lacks some changes to other roles. The three changes of the last row were not measured apart.

| Version | Ingress cores | Stages 2 to 4 | Sink | Core-s/GB | p50 ms | Elephant p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with carried checksums | 6.70 | 2.41 | 1.45 | 5.59 | 19 | 43 |
| Credit, prefetching and lower thresholds, with a budget of 6 ms | 6.24 | 2.07 | 1.38 | 5.21 | 21 | 41 |
| **Also 12 ms, fewer reads and longer runs** (profiled) | 5.86 | 1.48 | 1.18 | 4.68 | 34 | 57 |

So 16% of the CPU time costs 15 ms. A fixed poll interval for the light roles was rejected, since it would delay idle shards and large chunks too.
Timers do not wait for the longer interval, because the emulator and timed stages depend on them.

## A budget that follows utilization

At 14 Gb/s a typical chunk of `kinsale` took 39 ms against a limit of 1. The budget above was fully spent from 45% utilization or 8,000 chunks per second, so by
most shards, at half of their capacity. A chunk crosses nine links. An earlier attempt tuned the constants for all loads, and lost capacity.

A shard now spends a third of the budget up to 55% utilization, and all of it from 85%, where it behaves as before. Direct log writes and replies to taps keep
their intervals. These are runs of 10 to 12 s on 32-vCPU VMs, with 11 ingress and 11 reassembly nodes on shared hosts. The first row is from another VM.

| Budget of a busy shard | p50 ms | p99 ms | Elephant p99 ms | Runs |
| --- | --- | --- | --- | --- |
| 12 ms | 34 | 54, 55 | 74, 76 | 2 |
| 6 ms | 21 | 35 | 61 | 1 |
| **4 ms** | 15 to 17 | 29 to 35 | 49 to 66 | 5 |

**It costs about 5% of the CPU time at that load.** The next table has the effects of switches that changed at random every 200 ms within one run, on 13 ingress and
7 reassembly nodes at 14 Gb/s. The standard error is 1.4 points for `kinsale` and 3.1 for `passthrough_64k`. The effect on capacity was not measured alone.

| Change of all CPU time | `kinsale` | `passthrough_64k` | Kept |
| --- | --- | --- | --- |
| A budget of 4.8 ms instead of 12 | +4.8%; stages 2 to 4 +15%, sink +10% | +1.1% | As 4 ms |
| The loop polls at half the rate | -1.7% | -7.7% | No: it adds to each credit round trip |
| A link sends from 48 KiB instead of 192 | +1.4% | +2.1% | No |
| Each 128 KiB is sent at once, while in cache | +2.2% | +2.9% | No |
| Handlers run after all reads of an iteration | +2.0% | +3.8% | No |
| Stages compute for 800 µs per iteration instead of 200 | -2.7%, but as much in ingress, which has no stage | -2.5% | No |
| Frames stay on one connection 20 times as long | -1.4% | +2.0% | No |
| The generator wakes every 1.5 ms instead of 0.5 | -2.4%; -3.5% in the generator | | No |

The simulator counts these writes per second at 14 Gb/s, with synthetic stages and the budget of 4 ms. The baseline made 91,000 on real sockets.

| Taps | Replies to taps | Replication, both directions | Routes | Feedback and snapshots | All |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 14,000 | 42,000 | 39,000 | 17,000 | 157,000 |

Not tried: `reassembly` is too idle for full pressure, so it sends more often than `decode` reads. A sender could take its interval from its receiver.

Also rejected: opening a link's other connections from 20% of a port instead of 1%. A prototype had gained 5% from that together with 2 followers instead of 8.
It made a link's second 4 MB chunk take 4.4 ms instead of under 4, and a client with four ports needed over 5 s to continue after a firewall had dropped its
connections. The row on staying on one connection suggests that the followers gave that gain; the rule's own gain was not measured.

Wrong guess: `TenantThatIsSmallOnlyForThePrimaryLeavesAnotherSpace` failed with the shorter budget, and looked like a test of one schedule. It was a bug that one
schedule had hidden: a tenant counted as small whatever the number of its stream records.
