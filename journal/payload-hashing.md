# Payload hashing

## Problem

Every payload byte goes through SHA-256, whose state must fit a snapshot. OpenSSL hashes 0.63 ns/byte here, which is 4.7
cores at 60 Gb/s and more than all other stage work together. One message is a dependency chain, so only independent
flows can fill the SHA unit.

All timings are from a 32-core AMD EPYC virtual machine that other builds were using (load average 5 to 65).

## Kernels

`experiments/sha256_lanes`, best of 2,000 runs, data in cache, ns/byte:

| Kernel | 1 block per call | 22 blocks per call |
| --- | --- | --- |
| OpenSSL | 0.81 | 0.63 |
| SHA-NI, 1 lane | 0.71 | 0.64 |
| SHA-NI, 2 lanes | 0.49 | 0.43 |
| SHA-NI, 4 lanes | 0.38 | 0.37 |
| AVX-512, 16 lanes | 0.45 | 0.29 |

Compiling the SHA-NI kernels for AVX2 or AVX-512VL, for three-operand instructions and more registers, changed nothing.

## In the stage

`stage_cost --stages 1`, ns per byte of capture, median (range) of five alternating runs, in two series:

| Lanes | First series | Second series |
| --- | --- | --- |
| 1 | 0.92 (0.76 to 0.96) | 0.80 (0.71 to 0.89) |
| 2 | 0.62 (0.55 to 0.81) | 0.60 (0.52 to 0.70) |
| Up to 4 | 0.66 (0.52 to 0.78) | 0.55 (0.51 to 0.72) |

Two lanes clearly beat one. Four against two is within the noise here; the kernel figures decided for four.

Hashing payloads under 64 bytes at once, without the queue, took 100 MB of minimum-size packets from 0.27 to 0.21 s
and, in the second series, from 0.23 to 0.21 s.

## First choice: lanes within one call

Payloads were queued per flow during one `process` call and hashed in up to four SHA-NI lanes, longest flow first.
AVX-512 was rejected: the kernel measured 0.29 ns/byte and needs 16 busy lanes, while a 256 KiB frame has on average 15
flows with payload, of very unequal sizes, and packet boundaries cut a 16-lane run to about one block.

## Second look: lanes across streams

In the main job a chunk is 30 to 100 KB with two or three large flows. The profile of `stage_cost` with 3,750 streams had
27% in the 2-lane kernel, 13% in the 4-lane kernel and 6% in the 1-lane kernel: the dependency chain, not the SHA unit,
was the limit. Only other streams can supply lanes, and their frames are gone by then, so that needs a copy.

**The 0.29 was not the hardware's limit.** Zen 5 adds vectors with a latency of two cycles, so the order of a round's
sums matters. Three hand-ordered variants gave best times of 0.24, 0.18 and 0.22 ns/byte. Much of the rest was other load:
best and median times differ by up to 1.8 times, as if a vCPU were one thread of a core. `sha256_lanes`, 2 KiB per lane:

| Kernel | Best | Median under load |
| --- | --- | --- |
| OpenSSL | 0.66 | 0.85 |
| SHA-NI, 1, 2 and 4 lanes | 0.62, 0.39, 0.36 | 0.78, 0.51, 0.52 |
| AVX-512, 8 and 16 lanes | 0.41, 0.17 | 0.61, 0.30 |

Debian 12 has no isa-l_crypto. intel-ipsec-mb was not tried: its jobs hash whole messages, and a snapshot needs the
chaining value.

| Change | Input | Before | After |
| --- | --- | --- | --- |
| Copy payload into a pool of pages, and hash 16 messages when it is full | `stage_cost --stages 1`, ns/byte, five alternating runs | 0.58 (0.56 to 0.82) | 0.46 (0.45 to 0.51) |
| The same | `analyze`, 2 GB, five alternating runs | 1.80 s (1.68 to 1.91) | 1.61 s (1.40 to 1.71) |
| Before a snapshot, hash only that stream, in at least two lanes | `stage_cost` | 0.46 (0.45 to 0.51) | 0.45 (0.42 to 0.49) |
| The same in at least four lanes; rejected | `stage_cost` | | 0.52 (0.49 to 0.77) |
| Prefetch the capture from inside the kernel | `analyze`, profile samples in `memmove`, two runs | 1,547 and 1,907 | 1,004 and 1,110 |
| No limit of 32 jobs, so that kernel calls are evenly spaced | The same | 662 and 389 | 243 and 251 |
| Remember how far the prefetch has come; rejected | The same | 662 and 389 | 1,025 and 532 |

The two prefetch changes do nothing for `stage_cost`, whose frames are in cache. Pools of 384 KiB to 2 MiB and pages of 1
to 4 KiB were within the noise of each other.

A snapshot needs its stream's digests' state at once, and follows its chunk directly, so a third of the chunks are still
hashed in two lanes. Sending the barrier before the next chunk would avoid that, but keeps a second more of input in the
ingress log; it was not tried.

## Choice

One hasher per shard copies payload into 256 pages of 2 KiB. When none is free, it compresses one page of each of the 16
oldest messages with AVX-512, or of four with SHA-NI if fewer than ten wait or the processor has no AVX-512. Other
processors use OpenSSL. Digests and snapshots are the same in every case.
