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

## The second check

Since `d6b7e50`, nodes follow their peers' maps, links batch output, a saturated ingress refuses load, partitions move more
often, and there is a C++ client. The check covered none of these.

| Addition | What it checks |
| --- | --- |
| Three C++ taps, one of them idle for 4 s between calls | Accepted byte counts, also after its links have timed out |
| A C++ consumer that is replaced every 500 results | Resuming from cursors and from a commit; P3's limit applies to it too |
| Every controller stops up to 1 s after a node of each role starts to drain | I12 while maps are being published |
| Ingress shard threads at nice 19, on a core with two busy processes | Busy replies of a saturated ingress |
| `eagerpipe-sim --busy-shards` | Batching and saturation of ingress and sink, which no simulated schedule had reached |

**A wrong first design.** Lowering the priority of the nodes that `up` had started caused no busy reply in 60 s, and the shard
stayed 92% idle. With the scheduler's autogroups a nice value counts only within a session, so the test now starts them itself.

### Results

The machine also ran benchmarks, with load averages of up to 39. Stalls are those of `results --follow` and of the C++ reader.

| Commit, cores | Run | Result | Longest stall |
| --- | --- | --- | --- |
| `5a36c00` with the fixes below, 32 | Seed 1 for 120 s; rolling restart | Passed | 3.3 s, 3.7 s; 0.93 s |
| `caa31c0`, 8 | Seed 2 for 30 minutes | **Failed**: etcd's memory was not flat. P1 to P5 held for 1,381 streams and 138,789 chunks. | 4.5 s, 8.8 s |
| `59de13b`, 2 | Seed 3 for 300 s; no controller; full log; ingress without CPU | Passed | 3.3 s, 4.5 s |
| `59de13b`, 2 | Rolling restart | **Failed** the 1 s limit; no busy reply, results correct | 1.19 s |
| `5a36c00` | 67,787 schedules with `--busy-shards` | **1 failed** | |
| `59de13b` | 8,000 schedules with `--busy-shards` | Passed | |

The 30 minutes had 175 rounds, with 368 pauses and 108 kept, 104 old, 100 corrupt and 104 empty disks, 24 outages of all
controllers, 4 crashes of all processes, and 8,464 map versions. The largest buffer peak was 4.3 MB of 16.8 MB. That commit had
`recovery_max_percent` 45. The C++ reader's 8.8 s came while all three controllers were paused. A new client tries its seeds in
turn and loses 1.5 s on each paused one, and a new `Consumer` connects twice. That fits both 4.5 s and 9 s, but was not traced.

| Median resident MB | Quarter 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| controller | 30.8 | 30.7 | 30.7 | 32.5 |
| ingress | 42.7 | 43.4 | 47.3 | 47.1 |
| reassembly | 37.7 | 38.8 | 40.8 | 41.0 |
| decode | 31.3 | 31.2 | 31.3 | 31.3 |
| feature_extraction | 31.9 | 31.7 | 31.7 | 31.6 |
| classification | 32.5 | 32.2 | 32.4 | 32.5 |
| sink | 48.7 | 50.3 | 50.4 | 51.8 |
| export | 30.2 | 29.9 | 30.5 | 30.9 |
| etcd | 78.3 | 96.0 | 120.5 | 130.6 |

**etcd** grew by 36% from the second quarter to the last. It ended near the 127 MB at which it levelled off in the first check. The
likely cause is its in-memory Raft log of the last 5,000 entries, each a whole map, which fills in the third quarter at this rate.
That was not measured, and the run was not repeated.

**The rolling restart's** two stalls above 1 s were both of the `send` that paces a chunk over 0.5 s. A chunk that is sent again after
its partition has moved is paced again, which alone can take 1 s. That is the likely cause: without restarts, but with the usual moves,
the same tap stalled for 0.81 s. Neither the limit nor the load was changed.

The tap now paces only bytes that it has not sent before. On 2 cores of a loaded machine, the longest stall was 0.86, 0.90, 1.00 and
1.28 s without that change, and two of those runs failed. With it, it was 0.56, 0.71, 0.73, 0.73 and 0.86 s.

A new client now tries its next seed after 250 ms, without giving up the earlier ones, and a `Consumer` keeps its first connection
unless it needs another credential. The 30 minutes were not repeated for that.

### Findings

| Finding | State |
| --- | --- |
| `Consumer::commit()` directly after a start from cursors threw `out_of_range` | Fixed. The new consumer reproduced it. |
| A paused client never repeated a commit that a sink had dropped, so `commit()` could wait for its timeout | Fixed. Found by reading, and reproduced with a mock sink; a rolling restart did not hit it. |
| With `--busy-shards`, seed 55176 breaks P3 | Fixed; see [slow holders](slow-holders.md) |

In seed 55176 the primary's disk takes 80 ms per write, too little to replace the node. The shard counts as saturated, and one of
five streams gets only busy replies for 10 s while others progress. Nothing is lost. Many of those replies blame the backup, because
no large chunk commits within 150 ms. The first guess, that a saturated primary fails to report a slow backup, was wrong:
without that rule the seed fails the same way.

### Changed tests

| Change since `d6b7e50` | Strictness |
| --- | --- |
| `CreditTest` pinned `recovery_max_percent` to 30 | Weaker, because the default, then 45, went untested. It now runs with both, and the same margin. |
| The byte balance had 8 seeds instead of 20 | Restored. Its bound is 1.06 instead of 1.15, with the real estimator, after 10 s instead of 10 rounds. |
| A failed node spreads over 8 survivors instead of 11, and one inherits up to 15% instead of 12.5% | Weaker, as a shard now has 8 followers. The bound on followers fell from 20 to 8. |
| `growth_20.json` has 30% of its load, limited ports, and 10 s instead of 7 s to settle | Another experiment, with the same limits |
| `storm_200.json` loses the first machines, not the busiest nodes and the leader | A weaker choice of targets, which an operator must know in advance |
| The map client's, the hasher's and the ports' tests; the bench's windows | Stricter |
| The rate report's, the cutter's and the plugin's tests; `sim/cluster` | Equal |

## The third check

Since `23a9c76`, slow holders are replaced, etcd stores map deltas, a client overlaps its attempts to reach a seed, and the
allocator keeps freed pages. All runs are of `f4a6fdb`, beside benchmarks that kept the load average at up to 44. Those other
than the 30 minutes had 2 cores. No limit, load or seed of a test was changed.

### Results

| Run | Result | Longest stall |
| --- | --- | --- |
| Seed 21 for 30 minutes, on 4 cores at nice -5 | Passed: 1,346 streams, 139,834 chunks, no busy reply to a Python tap | 6.4 s |
| Rolling restart, 3 runs | Passed, no busy reply | 0.43, 0.45, 0.52 s |
| No controller; full log; ingress without CPU | Passed | 0.46, 0.77, 0.96 s |
| The same taps and readers for 45 s, with an ingress node's ports at 1 Mb/s, or a sink's at 0.3 | Passed; the node was removed three times | 3.1 s, 4.7 s |

The 30 minutes had 159 rounds, with 356 pauses and 99 kept, 93 old, 81 corrupt and 95 empty disks, 34 outages of all controllers,
5 crashes of all processes, and 7,584 map versions. The largest buffer peak was 3.9 MB of 16.8 MB. The 6.4 s stall was of one
Python tap, while the leader, an ingress node, a sink and a decoder were paused; that client loses 3 s per paused node, but this
was not traced. The next longest was 3.4 s. No node was removed by the comparison of rates.

| Median resident MB | Quarter 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| controller | 32.7 | 32.7 | 32.7 | 32.7 |
| ingress | 43.2 | 46.7 | 49.1 | 51.2 |
| reassembly | 37.1 | 39.9 | 43.1 | 43.1 |
| decode | 33.0 | 33.3 | 33.3 | 33.4 |
| feature_extraction | 32.6 | 33.0 | 33.0 | 33.1 |
| classification | 32.7 | 33.5 | 33.6 | 33.8 |
| sink | 45.8 | 46.8 | 49.6 | 49.6 |
| export | 30.5 | 30.9 | 33.0 | 33.0 |
| etcd | 51.6 | 55.9 | 58.1 | 59.4 |

Ingress and etcd are within the limit, but grew in every quarter. Ingress now keeps its peak, in pages of 2 MB, which may explain
its growth; 30 minutes cannot tell that from a leak of 2 MB per quarter.

The next runs were scripts around the tests' fixtures, and are not in `make test`.

| Check | Result |
| --- | --- |
| After 200 to 275 map versions each: all controllers lose their disks; all processes are killed; etcd loses all data while the nodes run; the same while they are stopped | Healthy within 4.2 s, with every consumer and result |
| All etcd members return with old disks, while the nodes run or after a crash of all | Every consumer and result is kept |
| Three of nine seeds are paused | `send` takes 0.05 to 0.83 s instead of 0.05 to 0.09 s, as documented |
| `node.preallocate_memory` with a limit of 128 MiB | Data nodes have 174 to 177 MiB resident instead of 27 to 30; controllers are unchanged |
| Disks and etcd data of `23a9c76`, after `down` or after SIGKILL with accepted chunks pending | They open, and the results equal those of `analyze` |
| `send`, `results` and `export` of `23a9c76` | They work with the new nodes |
| Rolling upgrade from `23a9c76` | **Failed**; see the findings |

The slow holders are `faults/slow_disk.json` with one fault, on the busiest node at 4 s. No run lost or changed a result.

| Fault | Seconds | Node removed | Longest stall | Unaffected throughput |
| --- | --- | --- | --- | --- |
| Ingress ports at 5% | 20 | Twice | 3.0 s | **0.48** |
| The same, to locate the miss | 20 | Twice | 2.9 s | **0.71**; 1.0 until 15 s |
| The same | 50 | Three times | 5.7 s | **0.47** |
| Ingress ports at 1% | 30 | Twice | 3.2 s | **0.73** |
| Ingress ports at 15% | 30 | No | 0.40 s | 1.0 |
| Sink ports at 5% | 20 | No | 0.09 s | 1.0 |
| The same, with 12 kB results | 20 | Once | 2.7 s | 0.97 |
| 80 ms per write, ingress or sink | 20 | No | 0.27 s, 0.21 s | 1.0 |
| 150 ms per write at ingress, with 160 Mb/s and 8 MiB of buffers | 24 | Twice | 2.1 s | 0.82; 1.0 until 15 s |

### Findings

| Finding | Cause | State |
| --- | --- | --- |
| A node that stays slow breaks P3's 80% | When its impairment ends it gets partitions again, without a test of its speed. They include streams that had never used it. The scenarios in `faults/` last 6 s, so they end before that. | Fixed later by [a probe](slow-holders.md#the-return-of-a-slow-holder) |
| A rolling upgrade made 43 of 64 ingress partitions unavailable, at the first ingress node | `LogReport` got three fields, inside the heartbeat's list, under the same protocol version. New controllers close an old node's link with "a field of 8 bytes exceeds the remaining 0 bytes", which only that node logs. | The changelog says to stop all nodes. Later builds send a node protocol version. |

No test in `make test` is aimed at these documented behaviours: `node.preallocate_memory`, whose effect depends on the release
build's allocator; the earlier checkpoint from 6 MiB of input; and opening the data of an earlier build. The detection of slow
holders is tested only by unit tests and in the simulator.

## The fourth check

Since `e0fadc7`, an ingress or sink node returns only after a hold-down and a probe, streams leave slow stage nodes, nodes release
memory, and the Python client overlaps its attempts. Runs are of `19d8478` on 3 cores unless stated, beside builds and benchmarks
that kept the load average at about 44. No limit, load or seed of a test was changed.

### Results

| Run | Result | Longest stall |
| --- | --- | --- |
| Seed 4817 for 30 minutes, on 4 cores | Passed: 1,322 streams, 139,921 chunks, 19 busy replies to Python taps | 3.7 s |
| Rolling restart, 3 runs | Passed, no busy reply | 0.40, 0.29, 0.33 s |
| No controller; full log; ingress without CPU | Passed | 0.38, 0.61, 0.79 s |

The 30 minutes had 172 rounds, with 390 pauses and 86 kept, 122 old, 117 corrupt and 94 empty disks, 26 outages of all controllers,
5 crashes of all processes, and 8,453 map versions. The largest buffer peak was 4.0 MB of 16.8 MB. Twice a node was impaired for
log writes of over 200 ms, which was not traced.

| Median resident MB | Quarter 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| controller | 30.6 | 31.4 | 31.3 | 31.1 |
| ingress | 36.2 | 37.8 | 38.3 | 37.9 |
| reassembly | 33.8 | 35.3 | 35.0 | 34.8 |
| decode | 30.8 | 30.7 | 30.6 | 30.6 |
| feature_extraction | 30.3 | 30.1 | 29.9 | 29.8 |
| classification | 30.8 | 30.6 | 30.4 | 30.4 |
| sink | 38.8 | 41.6 | 40.8 | 41.2 |
| export | 30.1 | 31.0 | 31.2 | 31.1 |
| etcd | 52.1 | 56.5 | 58.7 | 59.6 |

The next runs were scripts around the tests' fixtures, and are not in `make test`. Those with a stall had the same taps and readers.

| Check | Result | Longest stall |
| --- | --- | --- |
| Rolling upgrade from `e0fadc7`, controllers last; again to `8796ca8` | Passed, no busy reply | 0.45 s; 0.59 s |
| A restart during a peer's hold-down, then two rolling restarts of ingress and sink; again at `8796ca8` | Passed, no busy reply | 0.63 s; 0.57 s |
| Full ingress and sink disks, with a leader change | Both stay out, and return 3 s after the repair. Idle nodes then have 29 to 32 MB. | 0.38 s |
| A drain while one of three ingress nodes is impaired, with ports at 1 and at 0.4 Mb/s | **Failed** at 0.4 | 8.5 s, 23.3 s |
| The same at 0.4, at `8796ca8` | Passed | 3.5 s |
| TLS and two shards: slow ingress ports and a slow sink disk, two leader changes, then a repair of all but one port | **Failed**, probably from CPU starvation | 15.8 s |
| The same on 6 cores, at `8796ca8` | Both stay out, and return after 2.9 s. **Failed** for one Python tap; the next stall was 2.5 s. | 22.8 s |
| 200 Python sends while one ingress node has one dead port of two | **Failed**: 33 took over 3 s, and one 10.2 s | |
| At `8796ca8`, a Python tap, `send` and the `send` of `e0fadc7` each take over an open stream | Passed, within 0.2 s | |

In the first TLS run, a new leader marked four healthy nodes as down after all controllers had restarted, so the slow node got
partitions. A healthy node's disk, which the whole machine shared, was then slow for 2 s. Its impairment blocked the slow node's
removal for 10 s. In nine more such restarts the cores were 4 to 20% idle, and no node was marked as down. In five of six starts
of that cluster, which saturate even 6 cores, a healthy node was impaired as unreachable.

The scenarios are `faults/slow_disk.json` with other faults, for 24 to 50 s. None changed, duplicated or reordered a result.

| Fault | Mb/s | Longest stall | Unaffected throughput | Notes |
| --- | --- | --- | --- | --- |
| Ingress ports at 5%; at 1% | 40 | 3.0 s; 2.8 s | 1.0 | Removed once. The third check had 0.47 and 0.73. |
| 150 ms per write at ingress, with 8 MiB of buffers | 160 | 2.5 s | 1.0 | Removed once |
| Ingress ports at 25% | 160 | 1.6 s | 1.0 | Removed once |
| Sink ports at 5%, with 12 kB results | 40 | 3.0 s | 1.0 | Removed once |
| Ingress ports at 5%, two shards, two leader changes | 100 | 4.2 s | 0.83 | Stays out |
| Ingress ports at 5% for 14 s, two shards | 220 | 4.5 s | **0.78** | Returns. Delivery dips only at the fault, where the survivors need 73% of their ports. |
| One dead port, and a full disk for 5 s | 100 | 0.62 s | 1.0 | Returns |
| Three nodes per role: the leader and second holders crash during a hold-down | 80 | 3.8 s | 1.0 | |
| Three ingress nodes: a second becomes slow during a hold-down | 80 | 3.7 s | 1.0 | |
| Three ingress nodes: a second crashes during a repaired one's impairment | 80 | **10.01 s** | 1.0 | 3.5 s at `8796ca8` |
| An ingress node, a sink and a decoder are down for 4 s of every 10, with a leader change | 100 | 2.0 s | **0.36** | |
| A decoder is 100 times slower, and two other stages lose a node | 100 | 2.0 s | 1.0 | |
| Ports at 2% at reassembly; at classification | 100 | 1.7 s; 1.8 s | 1.0 | |
| A decoder's ports at 5%, at `8796ca8` | 100 | 1.6 s | 0.95 | |
| Ports at 5% at one node of every role; again at `8796ca8` | 100 | 9.1 s; 6.4 s | 0.93; 1.0 | **32 and 18 chunks had no result at the 12 s drain timeout.** In the simulator the stall is **12.2 s**. |
| None, with 250 Mb/s stage ports: 4 runs, 3 of them at `8796ca8` | 330 | Up to 1.7 s | | **A healthy ingress node is removed in each** |
| None, with 150 Mb/s stage ports, at `8796ca8` | 330 | 0.85 s | | No node is removed |

### Findings

Both findings of the third check are fixed.

| Finding | Cause | State |
| --- | --- | --- |
| A drain gives partitions to a node that fails its probes, which keeps them during the drain | The draining node counted as lost | Fixed in `8796ca8` |
| A repaired node stays unused after a second failure | Nothing ended an impairment before its first probe | Fixed in `8796ca8` |
| One dead port stalls a Python client beyond 10 s | Each attempt picks a random port of the primary, and waits 3 s for a dead one | Fixed in `99ad57e` |
| A healthy ingress node whose ports are 83% busy is removed, and stays out | The peak of its 12.5 MB/s ports was measured as 29 to 30 MB/s, near the stages' port rate, probably from a frame within the emulator's burst. A probe then requires more than 12.5 MB/s. `e0fadc7` removes it too, for 10 s. | Fixed in `c2f71ef` |
| With a slow node in every role, a 12.5 Mb/s stream stays on a decoder that carries 10, and falls 20 s behind | No producer reported that hop after the first 10 s. Its link's delay was probably below the 500 ms threshold. | The stream leaves since `c2f71ef`, but [could stall for 10.6 s](#the-fifth-check) until `3ac70e2` |
| A new leader gives partitions to a flapping node at once | It knows no hold-down, and the node passes a probe while it is up | [Fixed](slow-holders.md#a-leader-change) after the fifth check |

### Changed tests

| Change since `e0fadc7` | Strictness |
| --- | --- |
| `check_results` lets the last reader miss any expired result, not only a prefix | Justified: a `results` that was paused beyond the retention time got chunks up to 26 and from 62, as documented. It no longer finds a gap among results that are about to expire. Unexpired results, order, content and the other four readers are checked as before. |
| The recording client no longer asks four seeds at once | Stricter: it measures the Python client as users get it |
| The impairment tests moved | Unchanged but for the next row. Their probes pass, so they still test the timers. |
| `ExcludesOneOfThreeNodesAtMostAndLongerWhenTheFaultRecurs` uses a role error, and samples at 10 and 31 s instead of 9 | Equal. A disk error now lasts, which a new test checks. |
| The simulator's refused fault is `disconnect_taps`; the control plane's fixture moved | Equal |
| The Prometheus test no longer skips; the credential test covers probes | Stricter |

## The fifth check

This repeats the check after the fixes of the fourth's findings. Runs are of `c3530da`, one cluster at a time on 4 cores, at a load
average of about 30. No limit, load or seed of a test was changed; other seeds are additional runs.

### Results

| Run | Result | Longest stall |
| --- | --- | --- |
| Seed 7351 for 30 minutes | Passed: 1,352 streams, 140,139 chunks, 23 busy replies to Python taps | 3.8 s |
| Rolling restart, 3 runs | Passed, no busy reply | 0.43, 0.27, 0.28 s |
| No controller; full log; ingress without CPU | Passed | 0.33, 1.08, 0.54 s |
| Rolling upgrade from `e0fadc7` | Passed, no busy reply | 0.31 s |
| 10,000 simulated schedules, and 5,000 with `--busy-shards` | Passed | |
| 200 Python sends in 40 threads with a dead port, 3 runs | Passed. The slowest took 3.2, 5.2 and 1.4 s; the spread was not traced. | |
| The same in 40 and in 4 threads, on one cluster | The slowest took 1.35 and 0.66 s, against 1.21 and 0.10 s without the fault | |
| No fault at 330 Mb/s, 4 runs | Passed; no node is removed | Up to 0.65 s |
| Ingress ports at 5% for 14 s at 220 Mb/s, 2 runs | Passed; unaffected streams keep 0.81 and 0.83 | 3.8, 4.4 s |
| Ports at 5% at one node of every role, 4 runs | Passed | 7.9, 9.7, 8.2, 9.4 s |
| The same with seeds 1 and 2 | **Failed** with seed 2; every chunk has its result | 5.8, **10.6 s** |
| `lasting/lost_stage.json`, 2 runs | Passed; unaffected streams keep 0.84 and 0.87 | 8.7, 5.2 s |
| That file as it was before `d0f17f2`, 2 runs | **Failed**; they keep **0.39 and 0.62** | **16.2, 11.1 s** |
| One unpaced `send` without a fault: all ports at 100 or 20 Mb/s, or 200 at ingress and 20 or 10 after it | No reroute, move or removal | |
| The same with 5 Mb/s after ingress, 3 runs | **41 to 48 s**, against 24 to 28 s at `8796ca8`. One run's results were compared, and equal `analyze`. | 9.4 s in that run |

The 30 minutes had 171 rounds, 28 outages of all controllers, 2 crashes of all processes, and 7,747 map versions. The largest buffer
peak was 4.3 MB of 16.8 MB. From the second quarter to the last, no node grew by more than 0.2 MB, `export` by 0.5, and etcd by 4.5.

### Findings

| Finding | Cause | State |
| --- | --- | --- |
| With slow ports in every role, 1 of 6 runs breaks P3's 10 s | Probably a stream meets several slow nodes in turn, and their detection times add up | Fixed in `3ac70e2` |
| The loss of one of two decoders with one shard each breaks both limits of P3, at a load that admission accepted | Admission [does not count a stage's I/O](gray-failures.md#what-still-fails) | [Improved](#the-sixth-check) in `e81e677`; the [causes were others](recovery.md#a-stage-near-its-limit) |
| A bulk stream on healthy 5 Mb/s stage ports is rerouted 6 times, instead of at most once, and takes twice as long | Its own frames delay each link by about 250 ms, above the new threshold of 100 ms, and the idle peers always look faster | Fixed in `3ac70e2` |

### Changed tests

| Change since `19d8478` | Strictness |
| --- | --- |
| `d0f17f2` gives the decoders of `lost_stage.json` two shards, at twice the cost per byte | **Weaker.** The criteria and the compute load are equal, but each shard has half of the I/O, which caused the failure. The original still fails. |
| `KeepsNodeThatFailsItsProbesUntilAnotherNodeStops` first stops the node and drains a peer | Stricter; its last assertion remains |
| The other changes only add tests or assertions | Stricter |

## The sixth check

Since `a3e14a7`, backlogs yield at a saturated stage, fewer chunks are replayed in the sandbox, a stream leaves a slow hop in every
stage, etcd stores hold-downs, and followers get a grace period at start-up. Runs are of `dd15e8a` unless stated, with 4 or 5 cores per
cluster. Load is the machine's load average, and steal its stolen CPU time. No limit, load or seed of a test was changed.

### Results

| Run | Result | Longest stall | Load; steal |
| --- | --- | --- | --- |
| Seed 6283 for 30 minutes | Passed: 1,355 streams, 139,341 chunks, 3 busy replies to Python taps | 3.7 s | 5 to 55; 1.8% |
| Rolling restart, 3 runs | Passed, no busy reply | 0.85, 0.77, 0.87 s | 29 to 50; 5 to 14% |
| No controller; full log; ingress without CPU | Passed | 0.34, 1.36, 0.54 s | 32 to 37; 2 to 5% |
| Rolling upgrade from `a3e14a7` | **Failed** the 1 s limit; no busy reply, results correct | **1.05 s** | 62; 15% |
| The same, with the tests above | Passed | 0.41 s | 37; 2.7% |
| SIGTERM to a node of every stage, while a peer is in its slow start, is paused, or has slow ports; `node drain` in a slow start | Passed; each ends within 1.6 s | Up to 2.4 s | 44 to 59; 8 to 16% |
| A chunk that crashes or hangs a stage: alone, beside 24 streams, with 16 MiB buffers, or after its hop was paused; 13 runs | Passed; one node is lost | | 34 to 67; 3 to 20% |
| A hanging chunk beside 576 Mb/s, with default buffers, 5 runs | **Two nodes hang in 2 runs**; in 0 of 4 at `a3e14a7` | | 34 to 43; 4 to 16% |
| One unpaced `send` with 5 Mb/s after ingress, 3 runs | 26 to 29 s. One run's results equal `analyze`. The other two have one reroute, which fails a script that allows none. | 8.2 s in the first | 35 to 43; 7 to 18% |
| 1,500 simulated schedules | Passed | | |

The 30 minutes had 167 rounds, 36 outages of all controllers, 3 crashes of all processes, and 4,545 map versions. The largest buffer
peak was 4.4 MB of 16.8 MB. From the second quarter to the last, no node grew, and etcd grew by 5.1 MB.

The scenarios are those of `lasting/`, mostly with new seeds. None changed, duplicated or reordered a result. In an invalid run,
the load generator was over 10 ms late.

| Scenario | Passed | Longest stall | Unaffected throughput | Load; steal |
| --- | --- | --- | --- | --- |
| `slow_ports_every_role`: 4 seeds, and ports at 2% and 10% | 6 of 6 | 3.1 to 4.2 s | 0.90 to 1.0 | 30 to 58; 4 to 14% |
| `flapping_holders`: 2 seeds, a leader change during an outage, and two changes | 4 of 4 | 1.9 to 2.3 s | 0.99 to 1.0 | 30 to 55; 4 to 14% |
| `lost_stage`, seeds 616 to 618 | 3 of 3 | 4.0 to 7.7 s | 0.94 to 1.0 | 24 to 31; 0.3% |
| Seeds 614 and 615 | **0 of 2** | **15.7, 10.8 s** | 0.94, 1.0 | 38 to 42; 2 to 3% |
| Seeds 107, 611, 612, and 613, which was invalid | **0 of 4** | **19.8, 15.6, 13.0, 40.2 s** | 0.93 to 0.95 | 39 to 67; 10 to 16% |
| The lost node is of the first stage; of the last | 2 of 2 | 4.8, 3.8 s | 0.98, 0.97 | 31 to 39; 4 to 7% |
| A node of every role is lost | **0 of 1** | **17.0 s** | 0.96 | 38; 11% |
| SIGKILL instead of a silent crash | **0 of 2** | **16.6**, 8.0 s | **0.46, 0.76** | 62, 31; 12%, 2.5% |
| Two elephants with 4 MB chunks; the first run was invalid, and **2 chunks had no result at its drain timeout** | **0 of 2** | **17.3**, 6.0 s | **0.47, 0.35** | 65, 31; 11%, 0.3% |
| The same at `ce85c51` | **0 of 1** | 4.3 s | **0.56** | 28; 0.2% |
| `slow_stage`; `flapping_stage` | 2 of 2 | 4.4, 3.0 s | 1.0 | 34, 30; 5%, 0.2% |
| `slow_stage_ports`, invalid | **0 of 1** | 7.6 s | **0.75** | 45; 9% |
| The same beside `a3e14a7`, which had 3.8 to 4.5 s and 0.96 to 1.0 | 3 of 3 | 3.2 to 3.7 s | 0.99 to 1.0 | 30 to 55; 0.4% |
| Two ingress nodes are partitioned just after the start | 1 of 1 | 3.3 s, as at `a3e14a7` | 1.0 | 34; 7% |
| The same, and both pause for 0.25 s of every 4 | **0 of 1** | **29.0 s**; 3.2 s at `a3e14a7` | **0.50** | 36; 6% |

**A wrong first attempt.** The first runs used binaries that were copied before the build had linked them, and so lacked the changes.
At 21 to 24% steal, `flapping_holders` kept 0.37 and 0.34, `slow_ports_every_role` stalled for 6.2 and 6.6 s, and `lost_stage` for 40 and
23 s. The first runs of `flapping_holders` and `lost_stage` were invalid, and the latter left 300 chunks without a result.

### Findings

| Finding | Cause | State |
| --- | --- | --- |
| One hanging chunk hangs two nodes, if the ingress primary changes or a node of another stage fails. So it does at `a3e14a7`. | The suspect stage was one field in the primary's memory. Under load, a partition move probably loses it. | Both reproductions cost one node since `b9ced76`; [two other cases](#after-the-fixes) remain |
| With that fix at ingress, and stage nodes of `a3e14a7`, the second case hangs all three nodes of the stage | An old worker does not know `kAllStages`, and isolates nothing | Open |
| A partition between two holders stalls streams for 29 s after a start | One late tick in 5 s withheld every follower report, for up to 35 s | Since `ce85c51`, 6.5 to 6.8 s on 4 cores, but 10.9 s on one |
| After a decoder's SIGKILL, established streams get busy replies and keep under 80% | The replay counted as an overload | Since `b9ced76` they keep over 90%, but still get busy replies |
| With 2% of steal or more, `lost_stage` refuses new streams for over 10 s | The survivor has almost no spare capacity. Established streams stalled for at most 5.8 s in the valid runs, and kept 1.0. | Open; after SIGKILL, also [without steal](#after-the-fixes) |
| With 4 MB chunks, `lost_stage` misses the 80% | Partly the metric: a chunk is due every 1.6 s, and counts as missing 0.5 s after its window. In the run with 0.35, none took over 1.4 s. | Open |

### Changed tests

| Change from `a3e14a7` to `ce85c51` | Strictness |
| --- | --- |
| `LackOfCpuRenewsTheGracePeriodOnlyInTheFirst30Seconds` uses faults of 4 s instead of a lasting one | Justified: it had asserted the delay that broke P3. A new test requires the report. The 30 s limit is [checked less strictly](#after-the-fixes). |
| `HungHopTest` has a second stage and a third ingress node | Equal |
| The other changes add tests or rename; no existing scenario changed | Equal or stricter |

### After the fixes

All runs are of `ce85c51`, on 4 cores unless stated. The load average was 10 to 31, and steal at most 0.3%, or 2.2% in the runs on one core.

| Run | Result | Longest stall |
| --- | --- | --- |
| Seed 9473 for 30 minutes | Passed: 1,354 streams, 139,507 chunks, 11 busy replies to Python taps | 3.8 s |
| Rolling restart, 3 runs; rolling upgrade from `a3e14a7` | Passed, no busy reply | 0.24 to 0.27 s; 0.32 s |
| No controller; full log; ingress without CPU | Passed | 0.36, 0.84, 0.42 s |
| A hanging chunk beside 576 Mb/s, 5 runs | Passed; one node is lost | |
| A hanging or crashing chunk, then a new primary or a failure in another stage; 5 runs on one core | Passed; one node is lost | |
| The hang and the failure in another stage, with stage nodes of `a3e14a7`, on one core | **Failed**: all three nodes hang | |
| Two ingress nodes are partitioned after the start, and pause for 0.25 s of every 4; 3 runs | Passed | 6.5 to 6.8 s |
| The same on one saturated core | **Failed**; unaffected streams kept **0.37** | **10.9 s** |
| The same in virtual time, with a pair of ingress nodes, of sinks, or both | Passed; `a3e14a7` has about 3 s | 6.5 to 6.7 s |
| Such pauses with a slow disk or slow ports, in virtual time | Passed | 2.9 s |
| `lost_stage` with SIGKILL, seed 625 | **Failed** for new streams; unaffected streams kept 1.0, and established ones got 3 busy replies | **11.3 s** |
| The same with seed 626 | Passed with 0.93, but established streams got 563 busy replies | 2.6 s |
| `lost_stage`; with 4 MB chunks | Passed with 0.98 and 0.90. In the second, no elephant was unaffected. | 7.1, 5.0 s |
| 7,000 simulated schedules, 2,000 of them with `--busy-shards` | Passed | |

A hanging chunk still hangs two nodes in two cases of a primary change. The chunk is then quarantined, and its stream ends.

| Case, on one core | Cause | State |
| --- | --- | --- |
| The stream moved to another stage node after its last checkpoint: 2 of 2 runs. Without the move or the primary change, one node hangs. | The checkpoint names the hop before the move. The new primary prefers that hop, and does not isolate the chunk because it equals the checkpoint's. | Open |
| The primary forwards the chunk, and is killed before its backup has it: 1 of 1 runs | The tap sends the chunk again, so the new primary does not count it as inherited | Open |

Both scripts were wrong at first. The first cut its chunks inside capture records, so its two control runs failed on an additional
`error` event. The second passed three times with an idle tap; in the run that was inspected, no node had hung before the kill.

`StartupTest` was run against mutations of `primary.cpp`. It detects the code before `ce85c51`, a grace period that is never renewed,
and one that is renewed without a limit. It **passes** with a limit of 21 or 41 s instead of 30 s, although the replaced test required the
report between 34.5 and 35.5 s. It also passes if slow followers are never reported during the grace period.

## The seventh and eighth checks

The seventh tested poison chunks and upgrades at `a755c47`, with up to 13 clusters on 10 cores. The two open cases above passed, as did
the upgrades from `ce85c51` and `a3e14a7`. It found these defects, of which only the last was absent at `ce85c51`.

| Finding | Cause | State at `8646083` |
| --- | --- | --- |
| A second node hangs if another hop fails (4 of 4 runs) or the tap disconnects (2 of 3) before the hang is detected | The route that finally blamed the hop had carried no chunk | Fixed: 7 of 7 runs |
| With 30 ms of delay on one node, a crashing chunk ends all nodes of the next stage, and a throwing one is never quarantined | Ingress waited only 50 ms for the hop's report | Fixed: 4 of 4 runs, with 30 to 80 ms |
| In an upgrade, a second node hangs if an old ingress primary stops during the isolated replay | The old one stores no suspects at the sink | A limit in the changelog |

### Results at `8646083`

The load average was 9 to 40, and steal at most 1.2%. No run lost, repeated or changed a result.

| Run | Result | Longest stall |
| --- | --- | --- |
| Seed 10861 for 30 minutes, on 4 cores | Passed: 1,297 streams, 139,715 chunks; buffer peak 4.6 of 16.8 MB; no node grew by over 1.6 MB | 3.7 s |
| Rolling restart, 3 runs; rolling upgrade from `ce85c51`, 2 runs | Passed, no busy reply | 0.26 s; 0.31 s |
| Disks of `ce85c51`; no controller; full log; ingress without CPU | Passed | 0.30, 0.32, 0.78, 0.72 s |
| 80 streams with only the empty checkpoint, across restarts of all processes, `pipeline apply`, lost disks and a primary of `ce85c51` | 11 of 11 combinations equal `analyze` | |
| A poison chunk while the stream's other nodes pause, 14 runs | At most one node is lost | |
| `lost_stage` on 5 cores: 6 seeds with SIGKILL; 2 silent | Passed with 1.0. After SIGKILL, established streams got no busy reply. | 2.6 s; 4.2 s |
| Eight other `lasting/` scenarios on 5 cores, 10 runs with new seeds | Passed with 0.98 to 1.0 | 3.9 s |
| 2,000 simulated schedules, 500 of them with `--busy-shards` | Passed | |

The checkpoint script first failed 11 of 11 runs, because its chunk boundaries differed from those of `analyze`. Four poison runs
failed only because their script required a lost node, and none was lost.

| Finding | Cause | State |
| --- | --- | --- |
| `reconnect_30000` with seed 811, on 8 cores of which 6.2 are busy before the fault, **fails 3 of 7 runs**: 7.9 to **16.0 s**. `ce85c51` took 7.1 to 8.9 s in 5 runs, of which one was invalid. On 18 cores, both take 4.1 s. | CPU is short; no single change was identified. Two runs each of `a755c47`, without the empty checkpoint, and without the limit of two unaccepted chunks took 5.9 to 7.3 s. | A stated limit. Eight more runs of each build, side by side, took 5.2 to 10.5 s (median 8.2) against 5.2 to 9.8 (6.9), so a small regression is likely. |
| With 150 ms of delay on one upstream node, a hanging chunk stalls its stream for **12.4 to 12.6 s**. With 300 ms it is 9.9 to **22.7 s**, and up to **13.2 s** for a crashing one; with 80 ms, 7 s. | Each attempt takes several round trips, and the first reports miss their timeout. A timeout of 400 ms gave 8 s at 150 ms, but 17 s at 300 ms. | A stated limit. `ce85c51` lost more nodes instead. |
| With slow ports in every role and two nodes per stage, unaffected streams keep **0.25 and 0.67** in 2 of 17 simulated seeds | Not traced; these ratios are of 1 and 3 streams | A stated limit; 6 of 20 at `ce85c51` |
| In 1 of 9 simulated seeds of `tenant_surge`, a stream of the refused tenant stalls for **11.1 s** | Not traced | No node fails, so no promise applies; up to 9.6 s in 7 seeds at `ce85c51` |

### Changed tests

| Change since `39a61c0` | Strictness | Detected mutations |
| --- | --- | --- |
| `ReplayAfterSigkill...` adds two seeds | Stricter. 20 new seeds pass; 5 of them do at `ce85c51`. | The old backlog limit |
| `BacklogOfAFailoverYields...` requires 0.8 of six seeds and 0.85 of their mean, instead of 0.85 of one | Looser for that seed, which now gives 0.844, but accepted: the mean of 20 seeds rose from 0.870 to 0.884. One of the six passes by only 0.0005. | A backlog that does not yield |
| `NoticesOfAnIdleProducer...` limits stalls and busy replies, and requires 80% only if a stream is unaffected | Stricter in the first two, but **the 80% was never checked**: its seed has no such stream. It now also runs seeds 3 and 4, and requires that check. | A move without a target; the capped mean |
| `StartupTest` checks both bounds | Stricter: a slow disk's report is now required after 6 to 7 s instead of 4 to 8 | Limits of 21 and 41 s |
| `HungHopTest` has a third sink node and more cases; `RouteHintTest` is new | Equal or stricter | No empty checkpoint |

## Runs before the first release

| Latest run | Commit | Result |
| --- | --- | --- |
| Random faults for 30 minutes, seed 10861, on 4 cores | `8646083` | Passes for 139,715 chunks, with a longest stall of 3.7 s. From the second quarter to the last, no node grew by more than 1.6 MB; etcd grew from 56.1 to 60.2 MB. |
| Rolling restart, on 4 cores | `8646083` | Passes 3 of 3 times, with longest stalls of 0.21 to 0.26 s. |
| The other tests, on 4 cores | `8646083` | Pass, with stalls of at most 0.78 s. |

## The check before 0.2.0

A model that had written none of the code checked `b029261`, and repeated three runs on `fa1d083` with the fixes below. Local clusters
had three nodes per role and default settings, except for the emulator and the small logs named below. Up to three clusters shared
8 cores, on ext4 and on tmpfs. Each got 0.4 to 1 Gb/s from `send`: files with 100 kB and 4 MB chunks, two pipes, and two followed
directories with growing, rotated and compressed files. In the random runs a tap or an exporter got SIGKILL every 0.1 to 1.2 s, and
each fault began as soon as `status` exited with 0. The scripts are not in `make test`.

| Promise | Check |
| --- | --- |
| P1, P2: an accepted chunk has one result, in order, equal to that of `analyze` | Files are compared byte for byte in `results --follow`, the export directory and, unless retention applies, a final `results`. Live input is compared without chunk positions. |
| P3: no stall over 10 s; unaffected streams keep 80% | Arrival times of results; routes and holders before the fault |
| P4: overload is refused, and unread results stay | A consumer that does not read, with a small sink |
| P5: buffers stay within their limit | The peaks that the nodes report after each fault: at most 60 of 268 MB |
| `send`: a rerun repeats nothing; after a crash, what was read is sent or counted as dropped | The same comparison; for a killed pipe, packet counts |
| `export`: a killed exporter neither repeats nor skips | The same comparison; for PostgreSQL, counts of rows and of distinct keys |

Power loss, TLS, several shards, interfaces, PCAP-over-IP, a damaged spool and `cluster recover` were not checked.

### Results

No run of the new build lost, repeated or changed a result.

| Run | Longest stall |
| --- | --- |
| A node of every role is killed, with kept, old, empty and corrupt disks; all processes are killed; 2 runs | 4.9 s |
| Those faults and gray ones, with 4 GB through ingress logs of 64 MiB | 5.0 s |
| All processes are killed before or during the restore of an old or empty disk, 7 times | 8.6 s, with the outage |
| SIGSTOP pulses, slow disks or slow ports, then a disk loss of that node or, once healthy, of another; 2 runs | **11.2 s**; 7.4 s for that seed with the fixes |
| One-way drops, full or slow disks, slow ports or a partitioned pair, then a damaged disk; 2 runs | 5.9 s |
| A million ended streams, then kills with kept, empty and old disks, and of all processes. Each stream was exported once, and 6,000 reruns sent nothing. | 4.5 s |
| SIGKILL or SIGSTOP of one node, 6 times, with 30 streams: unaffected ones kept at least 0.98 | 1.0 s |
| A full sink of 8 MiB, then an ingress and a sink disk are lost, then the consumer reads | Busy replies until it reads |
| Upgrade from 0.1.0 under load, after `down` and after SIGKILL, with spools and export state; then disk losses | The outage, 15 s |

Files that 0.1.0 had begun equal its own `analyze`, and later ones equal the new one. A followed directory continues in a new
generation, so only its packet count was compared. One had a compressed file twice, which 0.1.0 had sent before the upgrade.

**A wrong script.** Two runs with small sinks timed out, because the script stopped the exporter before the taps had ended, and the
sink filled. One was repeated with that corrected. In the other, the cluster was restarted, and the five unfinished streams then
equalled `analyze`.

### Findings

A node that has been down repeatedly is a spare, and `status` exits with 0, so the failure budget has reset. To reproduce the first
three findings, kill and restart `ingress-1` and `sink-2` three times, and then apply the fault to other nodes.

| Finding | Cause | State |
| --- | --- | --- |
| With a spare, a network partition between the other two nodes stalls every stream for as long as it lasts: **41 s** | Between two serving nodes no delay can be attributed, so nothing ended the spare's exclusion | Fixed: a follower delay of `ejection_time` ends it; 2.7 s |
| With a spare, 200, 300 and 400 ms per write stall streams for **11.7, 11.3 and 14.8 s** | Only a weight of 0 ended the exclusion, so the slow node kept a copy of every partition at weight 0.01 | Fixed: a weight below `min_holder_weight` ends it; 4.0, 2.7 and 4.2 s |
| With a spare, ports at 2% stall streams for 8.7 s | As in the first row | The spare now returns after 1.3 s, but the slow node is impaired only 7 s later, so the stall is 8.5 s. The likely cause, not traced, is that `usual_delay_` must decay first. |
| After the upgrade, `send` of a directory says that it has no ledger and repeats files, although it repeats none | The notice ignored the migrated cursor | Fixed |

The first attempt to reproduce the slow disk restarted the other node only once, which makes no spare, and stalled for 2.5 s.

### Changed tests

| Change in `1ae7e11` and `3df2358` | Strictness |
| --- | --- |
| `PacesAcrossChunks` | Slightly weaker: it passed with a rate 4.8% too low, where the old limit was 4%, and did not check the second chunk's time. It now checks each chunk within 4 ms, and detects that mutation. |
| `PacesOnlyNewBytesAfterMove` | Equal for its purpose: it detects a paced resend. It now pins the piece size, but bounds the rate less tightly, which the other test covers. |

## The check before 0.4.0

A model that had written none of the product's code checked it. The earlier scripts are now `tests/history`, with what the last check had left out.

### Promises and their checks

| Promise | Check of the recorded history |
| --- | --- |
| P1, P2 | Each accepted chunk has one result, in order and equal to that of `analyze`, in `results --follow`, a Python reader, and an `export` that is killed at random. Taps are Python, files, pipes and directories; files and directories are killed and rerun. |
| P3 | No stall over 10 s, unaffected streams keep 80%, and a rolling restart has no busy reply and no stall over 1 s |
| P4 | With full buffers or logs there are busy replies, no tap fails, and the consumer gets every result |
| P5 | The peak of every node's and shard's pool |
| A pipeline version has one rule set and one indicator set | Each flow's label shows both. They must be those of the command that created the result's version. |
| `packets` | During and after the faults, by stream, filter or events: the input's records, once and in order, with all that was accepted before the query and none that was not sent. Only after two lost or unavailable nodes, or from a full archive, may some be missing, and the answer must say so. |
| `cluster recover` | Streams of the partitions that it does not name lose nothing. The others get no wrong or repeated result. |
| `tenant delete` | No disk has the tenant's marker afterwards |

| Profile | What it adds to TLS, two shards, shared hosts, four lanes and the archive |
| --- | --- |
| `defaults` | Default settings but for the archive, one shard, 4,096 partitions, ext4 |
| `proxy` | Three quarters of the taps, two readers and half of the queries pass two HAProxy processes, which fail too |
| `disks` | Empty, old, corrupt and full disks, removed nodes, other shard counts, slow holders |
| `power_loss` | Of one host or of all, etcd included |
| `full_buffers` | Pools of 8 MiB, 600 further streams, and a slow role |
| `full_logs` | Logs and archives of 8 MiB per shard, and an exporter that is away for up to 25 s |
| `recover` | Two holders of a role lose their disks |
| `control` | No TLS and no shared hosts; no controller or etcd for 18 s, aborts, tenant deletions, secret rotations |
| `throughput`, `rolling_restart` | The other two limits of P3 |

A **power loss** stops the processes, shuts their ext4 loop devices down without flushing the journal or the page cache, and mounts them again. It does not model a device's volatile cache or a torn
sector, which only the simulator has. The taps' spools and the export directory keep their power.

Not checked: the events of a directory's stream (only its packet count) and its packets, the completeness of aborted streams and of those in a recovered partition, stalls in the two overloaded
profiles, interfaces, PCAP-over-IP and PostgreSQL.

**The checker can fail.** After each run that passes, it must find 13 kinds of violations that are planted in that history. With `fsync` and `fdatasync` replaced by no-ops in ingress and sink, and buffered writes,
the first power loss lost partitions and the run failed. The same seed passed with buffered writes and real syncs.

### Wrong first attempts

- **Two clusters on four cores that builds also used** got a tenth of a core, and stalled for minutes. `nice` counts only within a session. One cluster needs three cores. With less, it can stay
  collapsed for as long as the shortage lasts, because elections and TLS handshakes add to the load: 57 s in one run, and over 190 s in four. None of those runs had a wrong result, but some chunks had none by their end.
  A run now reports its scheduler's delay.
- **24 bulk streams do not fill a pool.** Their windows shrink, and the peak was 31% of the limit. 600 streams reach 49%, of the 55% that a stage's input may take.
- **A stall of 13.5 s** spanned a power loss of all nodes and the next round's failure, 9.4 s later. Such a round now lasts 10 s longer.
- **Exit status 12** of a `send` or `export` that started while all nodes were down for 26 s first counted as a violation. It is documented, so such an outage now permits it.
- **Exit status 11 of `packets`** first counted as a violation whenever only one node was down. The command cannot always know that it has everything, so the check now compares the packets themselves.

### Findings before the final commit

| Finding | State |
| --- | --- |
| The Python client refused an analyst's credential for results, which the manual allows | Fixed |
| `packets` reported three chunks of an open stream as `unavailable` without any failure, once in about 1,500 queries. They were accepted during the query: a slow node listed its chunks later than the others. | Fixed by a second listing |
| With one node down, `packets` no longer noticed that another's archive had been enabled later or deleted (found by reading) | A stated limit |
| In one of three rolling restarts, a new Python stream's first result took **1.1 s**: 0.4 s to open it and 0.7 s for its chunk, during an ingress node's drain | Not traced. Simulations shared its cores. Another run's longest stall was 0.62 s, and the third was one of the starved ones. |
| Seed 73003192 with `--busy-shards`, one of 11,000 schedules: streams did not end within 60 s, because [snapshots](log-snapshots.md) in a nearly full log cut its rate to a third | Fixed |
| With another seed and two cores, `packets` lacked the last accepted chunk 1 s after a power loss of all nodes, and exited with 0. That run also stalled for 16.7 s. | Fixed for partitions without a primary. The moment before a new primary's first commit is a [known issue](../docs/known-issues.md). The stall was not traced. |
| The rule that leaves speculative credit to light links also limits one tenant's distant link to a fifth of the reserve, instead of a third. Without it, the simulated `distant_tap` carried 1.83 instead of 1.19 Gb/s with 256 MiB (one run of 5 s). | Unchanged; the default pool of ingress was doubled instead |

### Second readings

| Subject | Verdict |
| --- | --- |
| Speculative credit | It only lowers a grant that nobody has requested, so P5 and I2 hold. Its cost is above. |
| Barriers batched by the log's age | They wait at most 100 ms, after at least 1 s. A barrier for lack of space is not batched. |
| The rewritten `HolderHealthTest` | Six of ten mutations of `holder_health.cpp` passed it. Each now fails a new test. |
| `HolderThatNoPeerCanConnectTo` | It passed for any unhealthy status. It requires the reason again. |
| Snapshots of the log | A simulator build that wrote them without pause, in parts of 500 bytes, compared each start with a full replay: 342 of 342 were equal, in 2,000 schedules. |
| `BacklogOfAFailoverYields`, with 0.97 instead of 0.95 | Stricter for the product, and looser for its control, which must still differ by as much |
| `MoveBudgetTest`, with 5.8% of the partitions per second instead of 4% | Looser, with the budget that it tests. No guarantee depends on it. |
| `test_control_plane.py`, with 1,100 primaries for a new node instead of 1,200 | Looser. It is the balancer's tolerance, and still fails for the defect that left 962. |
| Repairs that wait for the elections | They change no quorum rule, and wait for at most 2.5 s. Their build passed 14,000 schedules. |
| `HeavyStreamReportsItsSlowIngressNode...` | Two tests instead of a search for a seed; equal |

### Expected failures that had begun to pass

| Test | Other seeds | Change |
| --- | --- | --- |
| `SuddenIngressCpuOverload` | At most 8.6 s in 48 | Deleted with its known issue; `IngressCpuOverloadStarvesNoStream` has the scenario |
| `StreamsThatFourFaultsSpare` | 0.90 to 1.00 in 8 | `GeneratedScenarioTest` requires the 80% again |
| `FailoverOfOverloadedIngressPorts` | At most 9.7 s in 8, and 8.8 s in 10 on a later commit | An ordinary test |
| `FailureBesideNearlyFullStagePorts`, `DiskThatSlowsDownAtTheWrap` | About one in three fails | Unchanged, so they are skipped in some commits |
| `CrashBesideAHolderWithVerySlowPorts` | 9 of 16 fail, and 10 of 10 with ports at 1% | Ports at 1% |
| `SmallLogsOnSlowDisks` | None of 16 fails with 300 ms per write, and 6 of 10 with 600 ms | 600 ms |

### Results on the final code

The programs are the release build of `0a05accd`; no C++ source has changed since. `tests/history/run.py DIRECTORY --seed 40 --duration-s 100` took 13 minutes, with two runs at a time on eight cores.
**All ten profiles passed at their first attempt:** 305 faults, 20,406 streams, 152,773 results per reader, 3,422 packet queries, 34 pipeline changes, 32 indicator changes and 4 recoveries.

| Profile | Faults | Results | Queries; those with exit status 0 | Longest stall, s | Also |
| --- | --- | --- | --- | --- | --- |
| `defaults` | 26 | 7,800 | 323; 280 | 4.8 | |
| `proxy` | 30 | 9,368 | 317; 312 | 5.8 | |
| `disks` | 22 | 9,817 | 314; 91 | 4.5 | Once two disks are lost, every query of old packets warns |
| `power_loss` | 17 | 7,694 | 259; 235 | 8.1 | 4 of all nodes |
| `full_buffers` | 19 | 48,818 | 432; 119 | **21.5**, not judged | 1,388 busy replies; a peak of 60% of the limit |
| `full_logs` | 21 | 10,202 | 428; 133 | Not measured | 2,814 busy replies |
| `recover` | 32 | 9,937 | 351; 137 | 2.0 | The budget was exceeded 8 times; 150 of 755 streams were exempt from P1 |
| `control` | 42 | 10,065 | 417; 413 | 4.1 | 15 streams were closed or aborted |
| `throughput` | 25 | 29,377 | 273; 273 | 2.1 | Unaffected streams kept at least 0.92 |
| `rolling_restart` | 71 | 9,695 | 308; 308 | 0.41 | No busy reply |

The load is under 100 Mb/s outside `full_buffers`, so these runs say nothing about P3 near a cluster's capacity, where it has [known misses](../docs/known-issues.md#load).

| Simulation | Failures |
| --- | --- |
| 60,000 schedules from seed 80,000,000 | **1** |
| 30,000 from 81,000,000, with `--archive` | 0 |
| 10,000 from 82,000,000, with `--busy-shards` | 0 |
| `sim/planted_bugs/run`, in one run | All 16 bugs were found: 11 by schedules of the cluster, and 5 only by the tests of the log |

**Seed 80034860 is open.** After a power loss and the loss of a sink's disk, full replication does not return. The only partition takes 80% of a sink's capacity, and its consumer has not started. A backfill's target
then counts as full because of the very copy that it receives (`is_backfill_target_full`), so `replace_full_target` returns to the other retired holder. The two alternate with a new epoch every 0.2 s for the
90 s that the run lasts, although a fourth sink is empty. The primary keeps its results, and nothing wrong was delivered. Both functions predate this check, but the seed passes on a build from before the changes
that it covers, with other timing. It was found after the last change of code, so it has a seed and no test.
