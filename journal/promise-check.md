# The independent promise check

## Problem

The simulator and the scenario runner were written with the code that they check, and use its C++ clients. The promises
needed a check from outside: real processes, the real stages, another client, and only the documents as a specification.

## Design

`tests/system/test_promises.py` records headers, replies and results, and checks the record at the end.
[docs/guarantees.md](../docs/guarantees.md) describes it.

| Choice | Alternative | Why |
| --- | --- | --- |
| Chunk boundaries and expected digests come from `analyze` | Comparing events without their positions | The comparison is byte for byte, and 30 minutes fit in memory |
| Half of the taps are `eagerpipe send` | Only the Python client | That has one chunk in flight, and is not what users run |
| A new reader reads everything again at the end | Only live readers | A sink that loses a result after delivering it would pass |
| Nodes with index 2 are only paused in the middle of a long run | Killing any node | Then no process lives long enough to show a leak |
| Memory is flat if the last quarter's median is within 10% and 2 MB of the second's | A fitted slope | Chosen before the run; the first quarter is warm-up |

With the planted bug `trust_old_disk`, the default run failed after 13 s: a tap found its stream shorter than acknowledged.

## Results

All runs had 26 Mb/s on 4 cores at the lowest priority, shared with compilers, fuzzers and each other.

| Run | Result | Longest stall |
| --- | --- | --- |
| Seed 1 for 25 s; seeds 3 to 8 for 60 s each | Passed | 3.6 s |
| Seed 2 for 30 minutes | Passed: 1,027 streams, 115,558 chunks, 3 busy replies | 6.5 s |
| Seed 9 for 420 s, after recoveries were bounded per shard | Passed | 3.5 s |
| Seeds 10 and 11 for 200 s each, with 16 faults of 12 s | Passed | 3.9 s |
| Full ingress log | Passed: 52 busy replies, nothing lost | 0.6 s after the resumption |
| Rolling restart, runs 1 and 4 | Passed, no busy reply | 0.91 s, 0.70 s |
| Rolling restart, runs 2 and 3 | **Failed** the 1 s limit; no busy reply, results correct | 1.52 s, 2.06 s |

The 30 minutes had 294 rounds, with 641 pauses and 168 kept, 179 old, 183 corrupt and 167 empty disks, and 5 crashes of all
processes. The largest buffer peak was 4.4 MB of 16.8 MB.

| Median resident MB | Quarter 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| controller | 21.8 | 22.2 | 22.2 | 22.3 |
| ingress | 30.5 | 33.9 | 34.6 | 34.8 |
| reassembly | 26.5 | 27.9 | 28.2 | 28.8 |
| decode | 21.7 | 22.4 | 22.5 | 22.5 |
| feature_extraction | 22.0 | 22.2 | 22.2 | 22.2 |
| classification | 22.3 | 22.7 | 22.5 | 22.8 |
| sink | 34.3 | 37.4 | 38.0 | 38.6 |
| export | 21.5 | 22.2 | 22.0 | 22.9 |
| etcd | 89.4 | 116.1 | 126.4 | 126.9 |

**The two failed rolling restarts** ran beside a build and two other clusters on the same 4 cores. The 2.06 s stall was a
stream's first chunk, before any node on the data path had restarted. A control run under that contention, with no restart at
all, stalled for 2.0 s too, and a 10 ms sleep in the test process took up to 0.45 s; with restarts, 3.3 s and 0.88 s. So the
cause is taken to be CPU starvation, and neither the limit nor the load was changed. Of a measured stall, 0.5 s can be the time in
which a paced 500 kB chunk is sent.

**A wrong first design.** Faults first lasted at most 5 s, so a stream that merely waited for the node's return would have
met the 10 s. The two longest stalls of the 30 minutes, both of Python taps, did end with their faults. Since then, 30% of the
faults last 12 s.

## Findings

No run broke P1, P2, P4 or P5. Following the documents as a new user found these, all fixed:

| Finding | Cause |
| --- | --- |
| The tarball's `up` failed without a system etcd, with a message that seemed to be about a log file | Only `PATH` was searched, not the bundled `bin` |
| `credential revoke acme` succeeded and revoked nothing | Any name passed as an identifier |
| `pipeline apply` of an unrelated file restored the default rules | A missing table meant the default pipeline |
| `cluster certify NAME HOST:PORT` wrote a useless certificate | The text was taken as a DNS name |
| `stream list --format json` and `status` sent a name's DEL and C1 controls to the terminal | JSON requires only C0 to be escaped |
| The Python tap gave up at the first failover after a long overload (found by reading) | Its timeout ran during busy replies |
| deployment.md gave no etcd quorum on loopback, and `status` blamed the ingress nodes | etcd checks a peer's source address against its certificate |
| protocol.md and transport.md did not suffice to write the Python client | They lacked the credential's format, the TLS rules, and how to detect a silent node |
| A misspelled command, `--chunk-bytes 4MB`, a missing `ca_file` and a starting node gave misleading messages | |

The `.deb` after `dpkg -x`, the tarball without etcd in `PATH`, and an installation from a `file://` clone, with the clone
deleted, each ran the README's job with results equal to `analyze`, as root and as `nobody`.
