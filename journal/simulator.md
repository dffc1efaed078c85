# Cluster simulator

## Problem

A scenario on real processes takes 10 s or more and meets one interleaving, which cannot be repeated. The failures that
matter need a fault within the few milliseconds between forwarding, syncing and acknowledging a chunk.

## Choices

- **Production code at node level.** The simulator builds `Shard` and `NodeAgent`, the same objects as a real node.
- **Small clusters, timed load.** Half of the chunks are due up to 40 ms before a fault, and a schedule omits about
  half of the fault kinds, so that the others meet more often. A schedule costs 31 ms of CPU for 4 s of virtual time.
- **Durability is read from the disks.** The simulated disk parses each completed write, so I5, I10 and I11 are checked
  at every event, with no hook in the log, and without waiting for a fault to expose them.
- **A lasting fault does not end** until every result has arrived. A fault that heals hides a stall: the partition
  between ingress and sink, below, failed in this mode only.
- **A restarted tap sends new bytes** for the chunks that were not accepted, as a live capture does. With equal bytes a
  stale result would be correct by accident.

## What it found

No run delivered a wrong, duplicate or reordered result. Six defects, all fixed:

| Symptom | Frequency | Cause | Fix |
| --- | --- | --- | --- |
| A stream never ends | 17 of 2,000 | Two poison chunks in different stages ended each other's routes, so neither failed twice in a row | Later chunks wait for a failed chunk's result |
| 3 GB of barriers in 60 s | 1 of 2,000 | A checkpoint that the log refused was due again at once | It waits 100 ms |
| Stall for as long as the fault | 3 of 12,000 | An ingress and a sink primary could not reach each other; no reroute avoids that pair | Ingress reports itself as impaired; the stall is about 5 s |
| Busy for ever | 1 of 12,000 | A follower took data up to 76% of its log, but checkpoints stopped at 72% | 71% and 77% |
| Partition lost | 1 of 20,000 | A backup with a full disk was dropped while its primary's loss was not yet detected | An impairment, like a failure, waits until the survivors confirm a new map |
| Busy for ever | 6 of 15,000 | 300 KB checkpoints of streams with a few KB of input filled the log | A checkpoint that grows the log may fill only half of it |

The generator was changed for two of those first 2,000 seeds. Quarantined 1 MB chunks filled the 8 MiB log, and the
busy replies that followed were correct, so poison chunks are no longer combined with the heavy load. An operator
removes them with `quarantine delete`.

Then seeds 1 to 100,000 passed at commit 63315f2: 4.75 million results in 113 hours of virtual time, in 372 s on 10 cores.
25,000 more passed at e292fa7. 600 other seeds passed under AddressSanitizer and UBSan. 1,500 seeds gave the same fingerprints with 7 and 10 processes.

Longest stall of a stream during a lasting fault, in those runs, in seconds. Many faults hit a node that no stream uses,
and the figures include waiting after busy replies when a heavy load fills the log.

| Fault | Schedules | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Kill | 2,529 | 0.11 | 1.39 | 6.00 |
| Silent crash | 2,557 | 1.48 | 2.85 | 6.78 |
| Pause | 1,714 | 1.48 | 2.44 | 7.19 |
| One node per role | 4,942 | 1.62 | 3.30 | 6.63 |
| Partitioned pair | 2,453 | 0.09 | 4.71 | 5.06 |
| Slow disk | 840 | 0.86 | 3.10 | 7.40 |

## Planted bugs

`sim/planted_bugs/run`:

| Bug | Lowest failing seed seen | Reported as |
| --- | --- | --- |
| Acknowledging one copy | 1; every seed fails | I5 |
| Ignoring the accept mark's epoch | 2 | P2: a result differs |
| Truncating before the checkpoint commits | 3 | No progress; other seeds fail a check when the log is loaded |
| Trusting an old disk | 120 | P1: a stream reopens at chunk 0 |

The second was missed in 3,000 seeds at first. It needs a result at the sink whose chunk both ingress holders lose, and a
tap that does not send the same chunk again; independent faults almost never coincide like that. The `lose_tail` fault,
and power loss of one role together with a tap, were added for it. Other bugs that need three coinciding faults may
be as hard to find.

## 100,000 schedules after the recovery and admission changes

Two of seeds 1 to 100,000 failed; neither lost a chunk or delivered a wrong result.

| Seed | Cause | State |
| --- | --- | --- |
| 76077 | A dead tap's open request had waited, and then displaced the restarted tap, which was refused. | Fixed: an earlier request never displaces a later one. |
| 71335 | The controllers stopped for good while a new map had reached only some nodes. The ingress nodes stayed on versions 3 and 4, and the streams of one of them stalled. | Fixed: a node without a leader follows the maps of three peers. |

After that fix, and the changes to balancing, placement, recovery and the transport that followed, seeds 1 to 100,000
passed at commit 1ba9734: 4.75 million results in 113 hours of virtual time. The four planted bugs were found at 329f480.

For 71335 I considered polling one random peer per round, which needs about 13 rounds and as many connections per node at
1,000 nodes, and following only the holders that share a partition, which misses a map that only a stage node has. Three
standing subscriptions cost nothing at rest and forward a map at once. The map service had to learn to tell nodes from
clients, because a client's map has no pipelines and no revocations.

## Scenario files

The rated load needs machines that we do not have. Extending the random schedules to it would have meant a second load
model and checker, so `--scenario` reuses the senders, fault driver and checker of `eagerpipe-bench` instead.

| Obstacle | Change |
| --- | --- |
| Each step polled every process | A queue of wake times; 200 seeds kept their fingerprints |
| The logs would hold about 40 GB | Payloads are zeros but for one byte in 8,191, and the disk stores only lines that are not zero |
| glibc's `malloc` took a quarter of a large run's profile, and 90% of its teardown | mimalloc: `faults/crash_node.json` in 1.5 s instead of 4.1 s, one run each. Large runs also use huge pages |

The rest of the profile is flat: copies, CRCs and cache misses. A virtual second of 60 Gb/s takes about 40 s.

As a check of the model, a short copy of `failover_storm` had a longest stall of 5.3 s simulated and 6.3 s on real
processes, at the same commit; after the recovery changes, 3.3 s against 3.7 s for the whole scenario.

| Scenario | Build | Result |
| --- | --- | --- |
| `rated_storm` | 3835d44 | Passed; longest stall 4.4 s, of an elephant |
| `rated_skew` | 329f480 | **Failed**: elephant p99 231 ms. It passed after the new balancing, which keeps a route when its partition moves |
| `storm_1000` | 329f480 | Passed. Its first version, with 30 Gb/s for 19 s, was stopped: it would have taken 40 minutes |
| `rated_storm`, `rated_slow_classifier` | a4d34d2 | Passed; longest stall 3.0 s. `rated_storm` again at 1ba9734: 2.7 s |
| `rated_skew` | 6095880, with the recovery order's last change | Passed |

## Seed 68014

At `0ea6702`, seeds 1 to 100,000 have one failure. In seed 68014, all 60 streams share one partition, and its primary's only port
falls to 10 Mb/s for good. Results keep arriving and none is lost or wrong, but a stream stalls for over 10 s (P3), because nothing
moved a partition off a primary whose ports were slow. [The promise check](promise-check.md) has a similar seed with a slow disk.
[Slow holders](slow-holders.md) has the fix of both. With it, at `4e290d2`, seeds 1 to 100,000 passed, and seeds 100,001 to
120,000 with `--busy-shards`. So did 20,000 and 5,000 more at `2db7ebf`, with a recovery share of 45%.

At `f4a6fdb`, after the changes to saturated shards, seeds 1 to 100,000 passed again (4.75 million results), and seeds 200,001 to
220,000 with `--busy-shards`. The four planted bugs were found, at seeds 1, 52, 3 and 19.
The three `rated_*` scenarios and `storm_1000` passed at that commit too.

## Seed 582962

Seeds 500,000 to 599,999 had one failure. A dropped port delayed a tap's first open until that tap had exited and its successor had
opened the stream. The old request then superseded the running tap, which stopped with an error; nothing was lost. Ingress now closes
the channel of a first request for a stream that another tap has open, because only a running tap asks again. A delayed request
can still win if it arrives while the successor is disconnected.

At `c3530da`, seeds 1,000,000 to 1,099,999 passed (4.75 million results), and seeds 1,200,000 to 1,219,999 with `--busy-shards`. The
planted bugs were found at seeds 1, 52, 3 and 33.

At `ce85c51`, seeds 3,000,000 to 3,099,999 passed (4.77 million results), and seeds 3,200,000 to 3,219,999 with `--busy-shards`.

At `8646083`, seeds 9,000,000 to 9,099,999 passed (4.79 million results), and the next 20,000 with `--busy-shards`. The planted bugs were
found at seeds 1, 8, 15 and 19.

## The cost of a scenario

`stragglers` took 8.5 minutes. The guess was that payloads, copies and checksums dominate. They do not: copies are 10% of the
profile, CRC-32C 8%, and the sparse disk 3%. The rest is flat. A third is the transport's code per frame, probably in cache misses,
because 73 nodes share one core's cache. Each figure is one run of 20 s on a busy machine, so differences under 20% are noise.

| Change | Whole virtual seconds of load reached in 20 s |
| --- | --- |
| None | 4 |
| Pooled socket blocks, one event per segment instead of two, events without allocation, a tournament tree of wake times, and batched polls | 5 |
| The same with `--byte-scale 0.1` | 11 |

The first five were not measured separately. So the simulator is hardly faster, and seeds run in parallel instead.

## CPU time

With 10 µs per iteration and nothing else, no holder could be slow in CPU. The constants now come from unit costs that were measured
on a 32-vCPU VM: 45 µs per sleep and wake-up and 16 µs per small message for both ends, both in the VM's slow state and therefore
taken at about 70%, and about 2 core-s/GB for the seven transfers of a byte at ingress. They were not fitted to a whole scenario.
Charging the host's real CPU time was rejected, because a seed would no longer determine the run.

## Generated scenarios

- In the first version, 5 of the first 16 references stalled for over 10 s without a fault, at loads from 57 to 83% with roles
  of two or three nodes. The design lets admission refuse streams without headroom for a failure, so each role now has that
  headroom, and the reference runs without admission. None of 100 references failed then.
- One healthy reference had an elephant p99 of 5.8 s, so that any run would have passed. The limit is now at most 2 s.
- Three of 100 runs reported incorrect results, and ten lost ones. They had ended with chunks in flight, whose results preceded their
  acknowledgments. A run now drains until progress stops.

| Control logic | Seeds | Passed | Broke P3 | Missed only latency |
| --- | --- | --- | --- | --- |
| That of 0.1.0, at `6dd81d1` | 1 to 100 | 27 | 60 | 13 |
| Streams placed by capacity and delay, with the old holders and admission, at `1fd0951` | 1 to 60 | 20 | 33 | 7 |

Of the first row's runs, 52 left unaffected streams under 80%, and 26 stalled for over 10 s.
