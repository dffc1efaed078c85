# What ingress spends, switch by switch

## Problem

`kinsale` passed 16 Gb/s against the 14 of 0.3.0, and [five passes](data-path-cost.md) had gained little. The aim was twice the capacity at 0.6 of the CPU time.
**Both are missed;** [the manual](../docs/performance.md#the-main-job) has the result. All figures here are from idle Zen 3 VMs with 32 vCPUs.

## The ceiling without controls

With admission and moves off, 24 Gb/s fails, with a p99 of 365 ms for small streams. Two limits come in turn:

| | Busy cores; threads that wait for one | Busiest ingress | Reassembly | Decode | Sink |
| --- | --- | --- | --- | --- | --- |
| Warm-up, seconds 2.5 to 4.5 | 29; 8.7 | 91% | 80% | 88% | 81% |
| Afterwards | 24; 3.9 | 98% | 85% | 41% | 57% |

So the whole machine saturates in the warm-up, and ingress afterwards. A saturated ingress shard does not recover: offered 25 Gb/s, eleven of twelve runs with
various settings fell behind, and those that ended delivered 19 to 20, at 4.1 to 4.5 core-s/GB in ingress instead of 3.1.

## Roofline and counts

Ingress must receive each byte twice, checksum it twice, log it twice, and pass it to the backup and to reassembly. At 24 Gb/s:

| Core-s/GB | Ingress | Reassembly | Stages 2 to 4 and sink | Generator |
| --- | --- | --- | --- | --- |
| Receiving; of that, the copies | 0.79; 0.40 | 0.02 | 0.13 | 0.04 |
| Sending | 0.53 | 0.08 | 0.21 | 0.36 |
| Log copies | 0.26 | | | |
| Other kernel code | 0.25 | 0.06 | 0.09 | 0.08 |
| Copies in user code, mostly for the ring | 0.26 | 0.31 | 0.08 | 0.11 |
| CRC-32C and SHA-256 | 0.17 | 0.58 | 0.03 | 0.08 |
| Other user code | 0.96 | 0.96 | 0.85 | 0.41 |

The passes over the bytes are 1.1 of ingress's 3.2. Its other user code is flat: no class has 7% of it, and the top functions are the first to touch an object. The VMs have no
hardware counters, so instructions and cache misses were not counted.

One of eleven ingress nodes gets 2,700 chunks per second at 22 Gb/s. In that second it makes 12,400 reads, 7,500 peeks of the link emulator, 4,350 copying and 1,450 spliced sends,
1,870 log writes of four calls each, and 440 wake-ups of reassembly: **about 13 system calls per chunk.** Of its 7,600 input events, 3,250 are from taps, 2,500 from replication and 1,580 from
snapshots and feedback.

## Options

Separate runs differ by 5%, more than most options gain. So each switch followed a hash of the monotonic clock in slices of 268 ms, in all processes at once, and a linear fit
gave its effect on each role's CPU time. These are two runs of 65 and 50 s at 20 Gb/s, without admission and moves. The standard error is 0.9 points.

| Change of CPU time, % | Ingress | Reassembly | Later stages and sink | All, with the generator | Kept |
| --- | --- | --- | --- | --- | --- |
| Feedback and snapshot links batch 4 times as long | -4.8 | -1.4 | -9.4 | -4.4 | As the next row |
| **Periodic snapshots leave once per tick** | -1.6 | -1.2 | -2.0 | -1.4 | Yes. It adds no latency. |
| **Non-temporal stores into the shared ring** | -2.4 | +1.0 | 0.1 | -0.5 | Yes: ingress saturates first |
| No `stat` after a log write | -1.6 | | | -0.5 | Only the path is now reused; a moved directory must still fail the write |
| Loops poll every 3 ms instead of 1.5; both runs | -3.5, -5.1 | -3.2, -3.4 | -5.1, -5.7 | -4.4, -5.4 | No: latency, and 25 Gb/s still collapsed |
| Routes batch 3 times as long | -1.2 | -5.0 | -14.0 | -4.5 | No: it would add about 15 ms |
| Replication batches 3 times as long | -5.0 | -0.4 | -2.1 | -2.5 | No: latency |
| A link sends from 768 KiB instead of 192 | -1.4 | -1.3 | 0.2 | -0.7 | No |
| No `vmsplice` below 100 kB | +1.1 | +2.0 | +1.9 | +2.2 | No |

Within the error of zero were: no second CRC in the first stage, `rep movsb` out of the ring, batched polling in reassembly, longer runs on one port, more link credit for taps, one write for several frames,
larger tap pieces, larger reads, and a generator that wakes every 1.5 ms.

These need a run each, at 18 Gb/s. The load generator's work is constant, so the second column removes most of the host's noise.

| Change | Core-s/GB | Relative to the generator |
| --- | --- | --- |
| None | 7.28, 6.85 | 6.07, 6.01 |
| The program's code in huge pages | 7.26, 7.13 | 6.15, 6.15 |
| 4 followers per primary instead of 8 | 7.35 | 6.02 |
| Extra ports only from 30% of a port, or 60 MiB in a tick | 6.80 | 6.07 |
| A third of the checkpoints | 7.12 | 6.08 |
| Stream windows of 1 MiB | 6.68 | 6.02 |
| No link emulator | 6.65 | 5.99 |
| A core for each ingress shard alone | 6.15 | 5.80 |
| 8 pairs of nodes instead of 11; elephant p99 115 ms | 6.18 | 5.62 |

Dedicated cores were not taken: only one of seven such runs delivered 25 Gb/s, and none passed. Most switches together, with those that cost latency and without the emulator, gave 5.85 core-s/GB.

Not measured alone: a splice copy area of one huge page, whose faults were 0.05 core-s/GB in ingress; and a larger allocator cache, after `jemalloc` had taken 0.16 of ingress with TLS on a Zen 5 VM.

## TLS

At 14 Gb/s, ingress takes 5.7 to 6.1 core-s/GB. AES-GCM is 1.2 of that, OpenSSL's copies 0.4, and its other code 0.8, because each small message walks its cold objects.
OpenSSL 3.5 and 4.0 use VAES only with AVX-512, and the kernel has no kTLS. With the generator, a GB costs 13 core-s, so 32 cores cannot carry twice 10 Gb/s.
The generator's threads were 90 to 99% busy, which made runs invalid; it now starts twice as many with TLS.

## Wrong guesses

- **Fewer followers or connections.** Near capacity, a link's messages are bounded by their size and not by the interval, so their number follows the bytes.
- **The prototype had one thing that the product lacks.** Its 40 Gb/s add up from a stage in the shard's thread, sites on few shards, a lossy log, two holders, longer batches, a profile-guided build
  and a cheaper generator.
- **A warm-up with the same flows can end earlier.** A slow stream's flows are bounded by its bytes in fast packet time, so a shorter period gives the nodes less work. It is unchanged.

## Not tried

A pool that reassembly maps would remove the ring's first copy, now 0.1 core-s/GB. Why a saturated shard costs a third more per byte was not isolated.
