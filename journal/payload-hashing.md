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

`stage_cost --stages 1`, ns per byte of capture, median (range) of five alternating runs, in two sessions:

| Lanes | Session 1 | Session 2 |
| --- | --- | --- |
| 1 | 0.92 (0.76 to 0.96) | 0.80 (0.71 to 0.89) |
| 2 | 0.62 (0.55 to 0.81) | 0.60 (0.52 to 0.70) |
| Up to 4 | 0.66 (0.52 to 0.78) | 0.55 (0.51 to 0.72) |

Two lanes clearly beat one. Four against two is within the noise here; the kernel figures decided for four.

Hashing payloads under 64 bytes at once, without the queue, took 100 MB of minimum-size packets from 0.27 to 0.21 s
and, in the second session, from 0.23 to 0.21 s.

## Choice

Payloads are queued per flow during one `process` call and hashed in up to four SHA-NI lanes, longest flow first. Other
processors use OpenSSL. The digests are the same.

**AVX-512 was the wrong guess.** I assumed 0.19 ns/byte and measured 0.29, and that needs 16 busy lanes: it breaks even
with four SHA-NI lanes at 13. A 256 KiB frame of the benchmark's traffic has on average 15 flows with payload, of very
unequal sizes, and a 64 KiB frame has 7. Even at the assumed speed, a model on those queue lengths gave 0.34 against
0.42 ns/byte for two lanes at 256 KiB, and no gain at 64 KiB. Packet boundaries also cut a 16-lane run to about one
block, where the kernel loses. It stays in `experiments/`. Batching across streams would fill the lanes but needs a
copy of every byte; it was not built.
