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

## Not tried

Computing each byte's CRC once (about 4% of ingress), a flat index of log entries instead of two B-trees (up to 13% of the
CPU with 2 KB chunks), `vmsplice` (about 10% of a passthrough stage, on loopback only), and `io_uring`.
