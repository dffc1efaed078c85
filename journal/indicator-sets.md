# Sets of a million indicators

## Problem

A list in a rule costs 1 to 2 s per million entries at every load, because its text passes through JSON and TOML ([measured](protocol-events.md#lists-of-a-million-indicators)).
It also counts against the map's 8 MiB, and applies to all tenants. The goal was under 10% on `analyze`.

## The structure

| Option | Outcome |
| --- | --- |
| The rules' hash sets | Each process builds them, with an allocation per name. |
| Merged intervals with a binary search | Exact and small for IPv4, but the search grows with the set, and names need a second structure. Not built. |
| **Sorted 128-bit hashes in buckets, each with a 64-bit Bloom filter** | Chosen. One structure for all kinds, of 19 bytes per entry, whose file is its memory image. |

A network costs a probe per distinct prefix length. The filters of a million entries take 2 MB, so most of those probes stay in the cache. With 64-bit hashes, a
million lookups per second would give a false alert about every 200 days.

The file is read and not mapped. A failing disk would otherwise raise SIGBUS inside a stage call, which counts as a poison chunk.

## Determinism and distribution

A replay must see the entries of the first run. Pipeline versions already give that to rules, so a version names each set by its SHA-256. The price is that
each change moves every tenant's streams, as `pipeline apply` does. Logging a set version per stream would avoid that, but needs new records in ingress and the snapshots. Not built.

| Where the bytes live | Outcome |
| --- | --- |
| etcd | Rejected: a member has 60 MB, and keeps its recent writes in memory. |
| Only the classification nodes | Rejected: their disks hold nothing else that matters, so operators replace them freely. |
| **The controllers and those nodes, which fetch from each other** | Chosen. The admin API carries them, so the node protocol is unchanged. |

## Cost

`analyze` of 1 GB from `generate --seed 77 --rate-mbit-s 450`, with five rules that test both addresses of each flow, DNS names and server names with their
parents, and JA3. Alternating runs on the busy machine varied by 80%, so each run shared one core with a simultaneous run without rules, of 0.7 to 1.0 s.
The table has the added CPU time without LTO: the median and range of nine pairs. Two equal runs differed by at most 0.4%.

| A million | Compiled | As text |
| --- | --- | --- |
| Addresses | 0.8% (0.1 to 1.4) | 19% (17 to 31) |
| Networks, of 74 prefix lengths; 650,000 are distinct | 3.2% (2.6 to 4.0) | 24% (20 to 29) |
| Names, half with a wildcard | 1.0% (0.0 to 3.3) | 18% (17 to 19) |
| SHA-256 hashes | 1.4% (0.1 to 3.2) | 26% (24 to 34) |

The text form misses the goal at this size: parsing takes 0.13 to 0.19 s once. Sorting is 42% of its time for addresses, and `inet_pton` 17%; a counting sort might save a quarter, which would not be enough.

In a cluster of 24 processes with TLS on two cores, under 41 streams of together 260 Mb/s, `indicator load` of a million entries took 1.2 to 2.0 s (six loads).
All streams had the new version 0.7 to 1.5 s later. The longest gap between a stream's results was 0.45 to 0.54 s, against 0.35 to 0.37 s before.
