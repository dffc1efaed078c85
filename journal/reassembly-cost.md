# Flow state and per-packet cost of reassembly

## Problem

A shard interleaves thousands of streams, so flow state is cold and only the frame is in cache. The floor is the payload
hash, 0.37 ns/byte ([payload-hashing.md](payload-hashing.md)). The output must not depend on a hash table's order.

All timings are CPU time on a 32-core AMD EPYC virtual machine that other builds were using (load average 5 to 65).
Unchanged code varied by up to 80% between runs.

## Design

- **One timer per flow in a heap; packets never move it.** An LRU list would touch two more cold flows per packet. A
  timer is set for at most 30 s, the timeout after a close, so a close needs no decrease-key either. The heap also
  orders eviction (second chance), shutdown and snapshots.
- **Dense flow indexes** in the records, so later stages index an array instead of hashing a key.
- **A backlog instead of resumable loops.** One packet can end every flow or release 8 MiB of segments. Records that
  find the output full wait in one buffer, so no other code has to suspend.
- **Snapshots store each 64-bit word's significant bytes.** A flow is 640 bytes in memory and 245 in a snapshot, up to
  190 of them SHA-256 state. Writing 156,000 cold flows takes 26 to 50 ms.

## Changes

The first version took 200 ns per minimum-size packet. The profile was flat over the decoder's layers, which suggested
store-forwarding stalls; the machine has no hardware counters to confirm it.

| Change | Input | Before | After |
| --- | --- | --- | --- |
| The packet cursor in two registers instead of 24 bytes of memory | 500 MB of minimum-size packets | 1.29 to 1.49 s | 1.02 to 1.17 s |
| Flow keys built and hashed as words | The same | 1.02 to 1.17 s | 0.57 to 0.97 s |
| Prefetching flows and the next timers' table slots | 100 MB of one-packet flows; medians of two series of runs | 1.30, 1.20 s | 1.17, 1.05 s |
| The same | Mixed traffic | | no measurable change |

The first two rows are three consecutive runs each; the others alternate 11 times. A wrong assumption: Debian's Abseil
hashes `std::string_view` with `std::hash`, which is slower and has no seed.

`stage_cost` now gives 0.55 ns/byte (0.51 to 0.72) for 1,500 interleaved streams, two thirds of it SHA-256. That is 4.1
cores at 60 Gb/s. One-packet flows cost about 1 µs each, mostly cache misses in a 100 MB table. Decoding ahead to
prefetch their table slots was not tried.

## Floods

With the default limit, CPU time and peak memory of `analyze` with this stage alone:

| Input | 500,000 packets | 2,000,000 packets |
| --- | --- | --- |
| SYN flood | 0.57 s, 119 MB | 1.98 s, 120 MB |
| Fragment flood | 0.44 s, 32 MB | 1.13 s, 33 MB |
| Out-of-order segments | 0.26 s, 33 MB | 0.95 s, 34 MB |

## Against Suricata 7.0.10

One pinned core, no rules, JSON written to a file, alternating runs, median (range) of user plus system time. Suricata
uses `bench/suricata.yaml`. It hashes no payload, bypasses encrypted flows and computes no features.

| `eagerpipe generate` | Runs | Suricata | `analyze` | Ratio |
| --- | --- | --- | --- | --- |
| `--bytes 2GB` | 6 | 3.30 s (2.20 to 3.58) | 1.97 s (1.42 to 2.60) | 1.7 |
| The same, Debian's `suricata.yaml` | 3 | 2.95 s (2.44 to 3.67) | 1.72 s (1.47 to 2.18) | 1.7 |
| `--bytes 500MB --shape minimum-packets` | 3 | 1.96 s (1.90 to 3.29) | 0.98 s (0.58 to 0.98) | 2.0 |
| `--bytes 50MB --rate-mbit-s 10 --shape one-packet-flows` | 3 | 9.90 s (8.80 to 14.29) | 3.27 s (3.11 to 4.02) | 3.0 |

The aim of twice Suricata's speed is missed on mixed traffic. There SHA-256 is 57% of `analyze` and reading the file 11%,
so removing all other work would give about 2.5. Chunks of 300 KB, which stay in the L2 cache, save 7 to 13%.

## After hashing in 16 lanes

[Hashing across streams](payload-hashing.md) was the only change that remained. On an idle machine, alternating:

| Measure | Before | After |
| --- | --- | --- |
| `analyze`, 2 GB, five runs | 1.74 s (1.43 to 2.45) | 1.25 s (1.13 to 1.37) |
| `stage_cost`, four stages with snapshots, ns/byte, four runs | 0.71 (0.63 to 0.78) | 0.53 (0.51 to 0.66) |

**The ratio to Suricata is still below 2, and the 1.7 above was flattered by load.** Suricata takes 2.0 s on an idle
machine and 3.2 s on a busy one, where the ratios are now 1.5 and 1.9. Hashing is a third of `analyze`, and the kernel's
part of reading a quarter to a third. Five times Suricata would be 0.4 s, less than those two alone.

| Tried | Result |
| --- | --- |
| Prefetching the three host tables before a flow's lookups | One-packet flows: 3.07 s (2.87 to 3.52) before, 3.19 s (2.85 to 3.34) after. Dropped. |
| Hashing full pages and last pages in separate kernel calls | Busy lanes went from 86.8% to 86.4% in `analyze`, and from 84% to 87% in `stage_cost`. Dropped. |

Mapping the file instead of reading it was not tried. The chunk cutter would then take a cache miss per packet, and a file
that shrinks would kill the process.

## 0.4.0

`analyze` had gone from 0.77 core-s/GB in 0.2.0 to 1.10 in 0.3.0: 0.25 for searching packets for file headers, and 0.07 for copying
unacknowledged TCP bytes. These changes leave results and snapshots as they were. Their gains were measured as prototypes, on four Xeon vCPUs:

| Change | Gain |
| --- | --- |
| Search for file headers with AVX2 or AVX-512, and read an intact pcap packet without the general decision | Most of 15% of `analyze` on generated traffic |
| Prefetch the flows of the next eight packets while an eighth are cold, and compute a sample's entropy once | `reassembly`: 34% on 64-byte packets, 12% on IMIX; it loses 6% on tunnels and 4% on a SYN flood |
| Evict from a full host table in one pass | 13% of `feature_extraction` in floods |

Prefetching the host tables gained nothing again. With these and [the fixes](wrong-results.md), but without link-time optimization, `analyze` takes this
share of the CPU time of 0.3.0's release build. Both ran at once on one core, three times, which repeats within a few percent on a busy machine:

| Generated mix | Replayed public captures | Short flows | 64-byte packets | Reordering | Tunnels | QUIC | DNS flood | SYN flood |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.84 to 0.86 | 0.94 to 0.98 | 0.91 to 0.95 | 0.83 to 0.87 | 0.91 to 0.95 | 0.88 to 0.96 | 0.96 | 0.95 to 0.96 | 0.97 to 0.99 |

**What remains is flat.** On a Zen 4 processor, `stage_cost --stages 1` with 1,875 streams and a snapshot per ten chunks takes 0.82 ns/byte. SHA-256 is
about 40% of the stage and copies 7%; no other function has 5%. The 16-lane kernel takes 0.29 ns/byte there, within 15% of the 920 cycles that its
instructions need on 256-bit units, and 84% of its lanes are busy. SHA-NI takes 0.31. Builds that shared a core, three runs:

| Tried | Change of CPU time |
| --- | --- |
| Set a packet's fields in place, which removes a store-forwarding stall (kept) | -0.5 to -0.9% |
| No AVX-512 | +3 to +5% |
| AVX-512 only with 16 messages; Zen 5 would lose by it | -1 to -1.3% |
| A pool of 1.5 MiB instead of 0.5 | -1 to +1% |
| End a kernel call with its shortest lane, after at least 4, 8 or 16 blocks | +8%, +3%, +1% |

The wrong guess was that idle lanes were the loss: more calls cost more than the lanes gained. Only not hashing payload would halve the stage, and that changes results.
