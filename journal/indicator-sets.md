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

The text form missed the goal, because parsing took 0.13 to 0.19 s once. The next table's times are of one busy Zen 5 core.

| Change | Effect on a million entries |
| --- | --- |
| Partitions of the keys, each with a counting sort | Addresses 160 to 123 ms, names 201 to 141, hashes unchanged |
| An IPv4 parser without branches, character classes by vector, no copy of lowercase text | 80 ms for addresses, 120 for networks and 98 for names or hashes |
| Blocks of lines on up to eight threads | The same CPU time. It also shortens `indicator load`, and `analyze` of a pipe or in lanes. |
| **The earlier stages run while the list is parsed** | Their output waits, up to 64 MiB. With a second core, the parsing no longer adds to the duration. |

Wrong guess: a fast parser alone would do. The best one still costs a tenth of this analysis. A chunked deque with larger blocks, and a build without GCC's vectorizer, gained nothing.
Each lane also read the list again, so a list from a pipe had reached only one lane.

`experiments/indicator_cost/measure_indicator_cost.py` on an idle Zen 3 VM, with LTO; `analyze` alone takes 0.92 s. These are the medians of four rounds, whose single values vary by 10 points.

| A million | Text, duration | Text, CPU time | Compiled, either |
| --- | --- | --- | --- |
| Addresses | 0.3% | 15% | 0% |
| Networks | 2.7% | 21% | 4% |
| Names | 7.0% | 20% | 3% |
| SHA-256 hashes | 8.3% | 23% | 1% |

**On one core, text therefore still misses the goal** for a capture of 1 GB. The cost is fixed, so it is under 10% from 2.3 GB on.

In a cluster of 24 processes with TLS on two cores, under 41 streams of together 260 Mb/s, `indicator load` of a million entries took 1.2 to 2.0 s (six loads).
All streams had the new version 0.7 to 1.5 s later. The longest gap between a stream's results was 0.45 to 0.54 s, against 0.35 to 0.37 s before.
