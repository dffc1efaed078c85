# The data path on busy CPUs

## Problem

`kinsale.json` passed at 11.8 Gb/s, and beyond capacity throughput fell to half or less. `passthrough_4m` failed at 18 Gb/s
with ingress 40% busy at 14.5, so not all of it was CPU. [Event batching](event-batching.md) has the earlier attempts.

## Roofline

A dependent load on this VM takes 190 ns in a 2 MB working set, 385 ns in 64 MB and 600 ns in 512 MB. With huge pages the
last two are 223 and 343 ns. So there is no usable L3 cache, and the bytes of one batch flush the 1 MB L2. Every object that
a chunk touches is a miss, and the profile is flat.

| Cost | Measured | At 30 Gb/s |
| --- | --- | --- |
| Per chunk: `kinsale` at 1 Gb/s, all nodes and the generator | 8.5 cores for 30,000 chunks per second | 8.5 cores |
| Ingress per byte: two receives, two sends, two log writes, six checksum passes | 2.9 core-s/GB, from 10 to 15.8 Gb/s | 11 |
| Reassembly per byte: one receive, parsing, SHA-256 | 1.45 core-s/GB | 5.5 |
| The generator per byte | 1.1 core-s/GB | 4 |

That is 29 of 32 cores when the host is quiet, before the slack that a p99 needs, and 49 cores at 60 Gb/s. The host is often
not quiet: with 8 to 12% steal time the same work took up to twice the CPU time.

## Changes

Single runs on a machine that other jobs shared, so differences under 10% are not significant. The controller's and etcd's
own CPU time varied by that much between runs.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| A link sends small output once per 8 ms | Node cores, `kinsale` at 10 Gb/s; p50 | 15.7; 16 ms | 13.4; 42 ms | At 6 ms, and only from 30% utilization |
| Instead, the loop polls once per 3 ms; per 6 ms | Node cores; elephant p99 | 13.4; 90 ms | 12.1 and 13.8; 124 and 366 ms | No: each credit round trip of an elephant takes two intervals |
| The batching sleep ends for timers | Stage cores in `failover_storm`, whose emulated ports are slow | 8.7 | 10.5 | No. The capacity figures were taken with it |
| Pinning each shard to a vCPU | Delivered at 10 Gb/s offered | 10.0 Gb/s | 4.5 | No. Other jobs ran on some of those vCPUs, so this says little |
| Rate samples from arrival timestamps, and a reserve for replication input, with the batching | `passthrough_4m`: delivered; core-s/GB | 11.4 of 22 Gb/s; 15.8 | 24.3 of 26; 4.8 | Yes. Not measured apart |
| jemalloc with huge pages | Node cores at 10 Gb/s | 13.4 | 12.9 | Yes |
| The same | Three saturated ingress nodes; resident memory | 7.4 Gb/s | 8.6; 22 MB more | Yes |
| Link-time optimization | Three saturated ingress nodes | 8.6 Gb/s | 10.2 | Yes |
| Logs on a tmpfs with huge pages | Overwriting with `dd`; three saturated ingress nodes | 3 GB/s; 8.2 Gb/s | 12; 7.4 | As the benchmark's setting; the cluster showed no gain in that one run |
| Checkpoints after 30 times their size instead of 10 | Checkpoints per second, overloaded by 20 Gb/s | 10,000 | 7,000 | Yes |
| Holders inline in the map; channel queues that free their storage; prefetching channels | | | Not measured alone | Yes |
| Link windows that grow fourfold and decay faster, and half of the room per grant | One heavy peer among 400 | Over 1,000 Mb/s | 762 | No |

Batching raised p99 on 200 lightly loaded VMs from 98 to 118 ms; `transport.max_batch_interval_ms = 0` turns it off.

## Why throughput collapsed

Each of these fed itself.

1. **Rate samples included the peer's scheduling delay.** Once that exceeded the 4 ms target queue, windows and frames shrank
   to their minimum, which cost more CPU.
2. **Waiting chunks shrank the replication links' stream windows**, because both used one reserve. Limits on tap links had
   hidden that at ingress, but not at the sink.
3. **The sink retried every waiting route** whenever its log became writable: a third of its time.
4. **The controller removed overloaded nodes as slow**, five of twelve in ten seconds. Each added load and a backfill to the rest.
5. **Each map version cost every process 8,192 allocations**, at 20 versions per second.
6. **A full reserve was granted 8 KiB at a time.**

With all six changed, three ingress nodes that are offered twice their capacity deliver a steady 6.4 to 6.8 Gb/s and refuse the
rest; see [admission](admission.md). **The collapse is smaller, not gone.** When the whole machine is short of CPU, the
[capacity runs](capacity.md) still delivered 9.8 of 32 Gb/s of 4 MiB chunks, and `kinsale` stalled for up to 39 s.

## Wrong guesses

- The unit test of a slow port failed after the timestamps, and looked like their regression. Over 16 start times it had
  passed only half of the time before (679 Mb/s on average, limit 686). Four paths to a slow port queued more than selective
  acknowledgments cover. One frame per such path gives 737.
- Runs that end in an overload report a few incorrect results. The metric also counts a result whose acknowledgment has not
  reached the tap when the run ends; with a checker that also replayed unacknowledged chunks, all 19 of one such run
  had the expected content.

## Third pass: page faults and saturation

Host noise moves a run's CPU time by up to 25%, so most candidates were switched on and off every 0.5 s within one run, in random
order, about ten times each. Figures marked "runs" are from separate runs.

**The failures with idle cores had two causes.** The first was page faults. In `kinsale`'s warm-up, heaps grow by about 4 GB, and
this VM's host maps each fresh page on first use. That took 4.3 of 28 busy cores and stopped shards for milliseconds, so the
backlog reached the measured interval. Some runs passed, probably because the host had not yet reclaimed the previous run's pages.
Overload also grows the heap, which is why the cost per byte doubled there.

The second was that a saturated ingress shard was less efficient than one at 70%. Its iterations take over 10 ms, so
acknowledgments come late, windows of 4 ms stay full, input waits and leaves the cache, and the filling reserves make
`BufferPool::retain` copy it. A shard that saturated once stayed so for 10 s.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| `node.preallocate_memory`, and an allocator that keeps freed pages | Cores in page faults during the warm-up (runs) | 4.3 | 0.4, in the generator | Yes |
| The same | 4 MiB chunks: delivered of 32 to 40 Gb/s offered (runs, on different VMs) | 9.8 | 25 | Yes |
| A flat array of a partition's newest entries, with prefetching for commits | 300,000 chunks of 2 KB per second: ingress and sink cores (two runs each) | 7.2, 6.4 | 6.2, 5.5 | Yes |
| Writing preallocated tmpfs pages twice | Ingress cores in `pwritev`, at 30 and 26 Gb/s (runs) | 2.3 | 1.6 | Yes; 0.8 with huge pages |
| Log reads once per iteration, up to 2 MiB | `kinsale` at 32 Gb/s: elephant p99 in s (three runs each) | 2.7, 4.6, 5.5 | 0.09, 0.9, 3.7 | Yes |
| All five rows below | Log writes of seven saturated ingress shards, GB/s | 4.86 | 6.71 | |
| Without: sending 128 KiB and writing 192 KiB at once | The same | | 5.75 | Kept; the sending only while input waits |
| Without: path windows four times as long | The same | | 5.70 | Kept, while input waits |
| Without: channel queues four times as long | The same | | 5.93 | Kept, while input waits |
| Without: no copy in `retain` | The same | | 5.94 | Partly: it copies fewer slices |
| Without: stream windows that never shrink | The same | | 6.32 | No: shrinking isolates streams |
| What was kept, against the immediate log write alone | The same | 5.41 | 6.18 | Yes |
| Sending and writing at once, below saturation | Total cores: `kinsale`; 64 KiB; 4 MiB | 17.6; 18.2; 15.8 | 17.0; 19.2; 15.3 | No: more system calls cancel the gain |
| Longer runs on one port; earlier acknowledgments | Total cores, `kinsale` | 17.6 | 17.7; 17.6 | No |
| Replies to taps every 96 ms instead of 30 | The same | 17.2 | 17.3 | No |
| A loop interval of 3 ms; a link interval of 10 ms | The same | 17.2 | 16.1; 16.5 | No: latency |
| Link batching from 45% utilization instead of 30%, with a loop interval of up to 3 ms | p50; core-s/GB; elephant p90 (two runs each) | 27 ms; 4.85; 47 ms | 22 ms; 5.06; 54 ms | Kept for half an hour, then reverted |
| Pinning ingress and reassembly shards | Total cores; run-queue wait of ingress | 17.8; 1.2 | 17.0; 0.3 | No: the other threads then lack cores in the warm-up |
| Checkpoints of small streams three times as rarely | Core-s/GB (runs) | 4.91 | 4.83 | No |
| Ending the warm-up's fast packet time earlier for early streams | Elephants' longest latency in the warm-up (runs) | About 1.3 s | 1.2 to 1.6 s | No |

Checkpoints at 10 times the state, for [recovery](recovery.md), cost `kinsale` about 2% (5.17 against 5.06 core-s/GB).
Batching from 45% is better where machines are many and lightly loaded; see [scale](scale.md).

At 30 Gb/s on a quiet host, the steady state takes 20 cores: ingress 8.6, reassembly 4.0, the generator 3.6, and the rest 3.8.
The warm-up takes about 27, because it creates 60 s of flows in 3 s, so it now limits the capacity. 60 Gb/s would take
about 35 cores in the steady state.

Wrong guesses:

- A hot CRC runs at 45 GB/s and a cold one at 20, and the copy after it then finds the bytes in cache. So computing each CRC
  once would save 0.3 of ingress's 8.6 cores, not the 1.1 that the profile shows.
- Sending at once was rejected twice below saturation before it was measured at saturation, which is where it matters.
- The first two pairs of runs with later batching showed no cost. They were too short for their noise.

## Not tried

`vmsplice` (about 10% of a passthrough stage, on loopback only), `io_uring`, and ingress and reassembly on one node.

## Fourth pass: what limits the capacity

**The capacity did not double; it is that of `335842a`.** These are single 14 s runs of `kinsale` with 3 GiB logs on one idle 32-vCPU VM.

| Version | Highest load that passed | Lowest that failed | Core-s/GB near 16 Gb/s | p50 ms |
| --- | --- | --- | --- | --- |
| `335842a` | 16.2 Gb/s | 16.8 | 7.5, 7.7, 7.9 | 25 to 29 |
| With direct writes, preallocated memory and the first changes to the cost per chunk | 15.9 | 16.2 | 6.0, 6.4, 6.9 | 38 to 40 |

The nodes and the generator then use about 15 of the 32 cores. On a second VM, three runs each at 18.5 Gb/s show what fails first:

| Variant | Passed | Elephant p99 ms | Busy fraction | Core-s/GB |
| --- | --- | --- | --- | --- |
| Default | 0 | 618, 1,420, 121 | 0.006, 0.018, 0 | 6.7, 6.0, 5.6 |
| A loop interval of 3 ms instead of 1.5 | 1 | 1,805, 95, 110 | 0.038, 0, 0 | 6.8, 5.4, 5.4 |
| 10 ingress, 9 reassembly and 4 decode nodes instead of 13, 7 and 3 | 1 | 11,591, 129, 88 | 0.35, 0.001, 0 | 10.3, 5.5, 5.6 |
| No moves and no admission | 2 | 109, 71, 74 | 0, 0, 0 | 6.2, 5.6, 5.5 |

So two things come before CPU time. Busy replies during the warm-up leave a backlog that reaches the measured interval. And about 200 streams move
per run; the slowest elephants then wait 44 to 84 ms for their route, which they never do without moves. A move probably takes that long because
its barrier and its new route each cross all the batched links. Exempting a heavy stream's move from batching was not tried.

On two fifths of the job, ingress costs 1.1 core-s/GB plus 110 µs per chunk. One node makes 4,500 socket writes and 8,700 reads per second for
2,400 chunks. Tap links cause a quarter of the writes and half of the reads, and no batching can merge different sites' chunks.

Each candidate below was switched on or off at random every 200 ms within one 25 s run, and its effect was fitted to the profile's samples.
Figures are changes of the ingress CPU time, with a standard error of 1.2 to 1.4% for `kinsale` and 2.0 to 2.2% for 4 MiB chunks. None was kept.

| Change, alone | `kinsale` | `passthrough_4m` |
| --- | --- | --- |
| A lookahead of 64 KiB, so that a chunk takes one read | -0.6% | -1.0% |
| One write for all frames of a flush | -1.5% | -4.2% |
| The same with TLS, which any network needs | +0.4% | +0.6% |
| A loop interval of 3 ms, which adds about 7 ms to an elephant | -3.3% | +5.8% |
| Link batches of 576 KiB instead of 192 | +1.7% | +3.0% |
| Reading 2 MiB per socket and iteration instead of 512 KiB | +0.8% | +4.6% |
| Writing the tmpfs log every 32 KiB, while it is in cache | +0.8% | -0.9% |
| Staying on one port 20 times as long | +0.1% | -1.5% |
| TLS: prefetching a record's plaintext | -2.6%; -0.5% in another run | -2.2% |
| TLS: prefetching the destination of a decryption | +0.1% | +1.8% |
| TLS: reading 40 KB per call instead of 128 KiB | +2.3% | -2.3% |

I also guessed that an elephant waits for several credit round trips, because its link's window decays between chunks. Windows that decay
slowly or grow faster left its transfer at 7.5 to 7.8 ms in two runs; a third was overloaded.

At saturation with 4 MiB chunks, three quarters of the ingress time is in the kernel, and `sendmsg` alone is 40%. Zero-copy sends are the only large
item left, but they [gained nothing here](zero-copy-sends.md), and cannot apply to TLS links.

## Fifth pass: shared hosts, direct snapshots and sends by reference

**The targets of 40 Gb/s and of 0.6 times the CPU time are missed.** These are single runs of 9 to 12 s on one 32-vCPU Zen 3 VM without steal time, with default
settings, [profile-guided optimization](profile-guided-optimization.md), 11 ingress and 11 reassembly nodes on shared hosts for `kinsale`, and two holders per partition.
The baseline did not run on that VM; on others it takes 7.3 to 8.1 core-s/GB at 14 Gb/s.

| Scenario | Offered, Gb/s | Outcome | Core-s/GB | p50 ms |
| --- | --- | --- | --- | --- |
| `kinsale` | 14 | Passed three times | 7.2 to 7.6 | 15, 16, 16 |
| | 24; 28; 32 | Failed; delivered 18, 18 and 17 | 8.1; 8.3; 9.8 | |
| With TLS | 12 | Failed: elephant p99 222 ms | 11.0 | 31 |
| `passthrough_64k` | 21, the highest tried | Passed | 7.3 | 19 |
| `passthrough_4m` | 23, the highest tried | Passed | 6.2 | 40 |

Busy cores in a profile of `kinsale` at 14 Gb/s:

| | Ingress | Reassembly | Stages 2 to 4 | Sink | Generator |
| --- | --- | --- | --- | --- | --- |
| Copies in `recvmsg` and log writes | 1.05 | | | | |
| Copies in user code, mostly for the shared ring | 0.40 | 0.42 | 0.09 | 0.05 | 0.14 |
| CRC-32C | 0.21 | 0.21 | 0.02 | 0.02 | 0.09 |
| SHA-256 | | 0.66 | | | |
| Other user code | 2.01 | 1.73 | 1.03 | 0.69 | 0.71 |
| Other kernel code | 2.57 | 0.45 | 0.64 | 0.35 | 0.88 |
| **All** | **6.24** | **3.47** | **1.79** | **1.10** | **1.82** |

What stands in the way:

1. **Ingress's cost per message.** Copies and checksums are 27% of its time. The rest is 150 µs per chunk, spread over hundreds of functions. A node has about
   270 connections, and a tap's link carries one chunk per message. Eight pairs of nodes cost 12% less than eleven, and a prototype that placed a site's streams on few
   shards saved 10%. [No change within a link](event-batching.md#a-budget-that-follows-utilization) gained more than twice its error.
2. **The warm-up, and the controls after it.** At 24 Gb/s, the busiest ingress, decode and sink nodes reach 96, 87 and 83% in seconds 2 to 4, and refusals start. Afterwards
   9,800 stream moves and 1,850 partition moves accompany a steady 18 Gb/s, with the busiest ingress node at 77 to 91%.
3. **With TLS, ingress saturates first.** At 12 Gb/s it takes 9.1 cores: AES-GCM 1.5, on a processor without AVX-512, and copies in user code 1.0.

Smaller items in that profile, not changed: a `stat` of the segment's path after each log write, which detects a deleted directory (0.13 cores); waking a reassembly shard about
1,150 times a second (0.3 cores at both ends); the first stage's second CRC pass (about 0.1).

The load generator's traffic is unchanged. A prototype with pregenerated payloads, fewer threads and `vmsplice` saved 12% of all CPU time, but 16 streams then share their
bytes and rate; synthesis is now 0.3 of 14.7 cores. A warm-up with a third of the bytes would ease the second item, but gives the nodes less work.

### Against the baseline, with three holders

`8ae3325e` alternated with `ad1fa52a` on another Zen 3 VM, in runs of 10 s with a new seed, default settings and each commit's own topology. Neither build had a
profile. The VM lost up to 1.3 cores to its host in the first two rounds.

| Scenario and Gb/s | Baseline | `8ae3325e` |
| --- | --- | --- |
| `kinsale`, 14 | 0 of 3 passed; one was invalid | 3 of 3 passed |
| Its core-s/GB | 8.95, 8.77, 7.77 | 9.20, 9.01, 7.94 |
| Its p50 ms | 43, 44, 40 | 23, 21, 18 |
| `kinsale`, 18 | 0 of 3; 37, 43 and 5% busy | 0 of 3; 40, 22 and 0% busy, the last with an elephant p99 of 103 ms |
| `kinsale`, 22, one run | Failed; 15.7 delivered | Failed; 15.5 delivered |
| `kinsale` with TLS, 10, one run, invalid because the generator was late | 14.9 core-s/GB; 6% busy | 14.2; no busy reply, elephant p99 176 ms |
| `passthrough_64k`, 21, one run | Failed; 14.5 delivered | Passed |

**The main job's CPU time per GB is 1.03 times the baseline's.** Shorter batching, and probably the third holder's messages, spend what the other changes save. The collapsed runs
made 6,300 to 9,900 stream moves and 1,300 to 2,500 partition moves.
