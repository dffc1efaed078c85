# Recovery pacing

## Problem

In `failover_storm.json`, one node of every role fails silently and 13,000 of 30,000 streams are rerouted within a few
milliseconds of each other. The other streams must keep their throughput. Nothing was lost in any run below.

## Attempts

One run each, on a shared machine. Rows from the third on use a 24 s copy with only the second fault.

| Version | Unaffected throughput (min 0.8) | Unaffected streams degraded (max 0.001) | Longest stall |
| --- | --- | --- | --- |
| Recovery traffic class on ports, one stage turn in five, jitter | 0.95 | 0.0055 | 5.1 s |
| Checkpoints of small streams every 2.5 to 5 s; eight candidates per producer | 0.82 | 0.028 | 7.6 s |
| Checkpoints every 1.5 to 3 s; no byte balancing for 6 s after a failure | 0.90 | 0.0051 | 5.5 s |
| Tap links keep credit while only a few streams queue | 0.77 | 0.0067 | 5.0 s |
| Followers get equal parts of a primary's partitions | 0.79 | 0.0001 | 5.4 s |
| At most 48 streams per shard between reroute and first result; stage time shared by time, not turns | 0.99 | 0 | 5.5 s |

Two causes were found only by listing the late chunks of unaffected streams, with their accept and result times:

- Most were accepted late, on one node. With more survivors than followers, the placement gave one follower 45% of a
  primary's partitions, so it inherited 302 against a mean of 215. I first blamed tap credit, and that change gained nothing.
- After that fix, results were late instead. All replays arrived at once and held 91 MB of a stage's input, which shrank
  every stream's window. A traffic class orders sending, but does not bound what has already arrived.

The full scenario then still failed with 0.0065 degraded, and the checker was at fault. The last window of the first fault
ends when the second begins, so it counted the 0.6% of chunks that the second fault hit in flight. No system with more than
4 ms of latency could pass. That window now judges the streams that both faults spare; no window was dropped. This deviates from a literal
reading of the scenario format, and a second model that had not written the change checked it. The 0.0055 of
the first row is probably the same effect.

## Shortening the stall

The stall was 5.3 to 6.0 s against a goal of 3 s. A histogram of each stream's first result after the fault showed where it
went: 1.5 s of detection, about 0.1 s for the new leader and its maps, and 4 s in which the backlog drained at a constant
rate, with the stages' ports at 36% to 51% at first. Live traffic was 36%, and 36% / 0.7 is 51%: recovery was held at its
limit of 30% of the bytes. With half of the streams rerouted, that is less than their own rate.

One run each of a short copy with only the second fault. Real runs shared the machine with single-threaded jobs.

| Change | Simulated | Real | Unaffected throughput, real |
| --- | --- | --- | --- |
| None | 5.3 s | 6.3 s | 0.99 |
| The longest stalled stream gets the next slot | 5.4 s | 6.4 s | 0.97 |
| And a checkpoint each MiB if the state is small | 5.1 s | 5.6 s | 1.00 |
| And recovery gets up to 45% (later reverted) | 3.3 s | 3.9 s | 1.00 |
| Instead 60% | 3.4 s | 7.0 s, without the checkpoints | 0.77 |
| Instead a stream's first chunk is live traffic | 3.3 s | 8.4 s, with stalls before the fault too | 0.65 |
| 45%, after a primary's followers went from 16 to 8 and balancing changed | 3.8 s | 4.5 s | 1.00 |
| And a chunk's wait for its failed backup counts in the order | 3.3 s | 3.7 s, the whole scenario | 0.98 |

I expected the order alone to halve the stall. It gained nothing, because the longest stalls were elephants that replayed a
second of input, and streams whose chunk had waited outside the log and so looked new. The two bad real runs were probably
short of CPU; the simulator, which never is, saw no gain over 45% from either, so I did not repeat them.

A tap whose map source had failed switched 1.5 to 2 s after the fault, and took 1.5 s more if the next source was dead too.
In a simulated `faults/crash_node.json` that made the stall 3.0 s. With a confirmation at each heartbeat and a timeout of
700 ms it is 1.9 s.

What remains is bandwidth: the failed ingress node's neighbors send at 99% while they drain 1.6 s of backlog and backfill.
Only a shorter failure timeout would shrink that backlog. It stays at 1.5 s, because a loaded two-core machine must evict
nobody; I did not measure a shorter one.

With the real stages the stall did not improve: 6.4 s in one run, against 5.1 s in one earlier run. The last streams were
elephants, whose large state rules out frequent checkpoints. `failover_storm_4m` was not run again.

After SIGKILL the storm's stall is 0.8 s simulated, and was 0.66 s in one real run. In two short real runs it was 2.9 and
3.1 s. In both, no partition moved for about 0.75 s, and in one the controllers logged etcd timeouts, so the killed etcd
member probably led etcd, whose election takes 0.5 to 1 s.

## Unaffected streams after a stage node fails

The full storm then failed at its first fault, which the short copy above lacks: after one decoder of ten had gone, unaffected
streams kept 61%. Other tests used ten of the machine's cores during most of these runs.

| Version, with only that fault | Unaffected throughput |
| --- | --- |
| Recovery at 45%; without link batching | 0.70; 0.75 |
| Recovery at 30% | 1.00, then 0.61; the full storm failed on four seeds of four, with 0.62 to 0.73 |
| And a batching loop sleeps through timers, as it had before | 0.82; 0.84 at 20%; 0.88 without link batching |
| And no huge pages | 0.99 |
| Instead, a rerouted stream's first chunk is recovery work (**chosen**) | 0.99, 1.00 |

One good run made 45% look like the cause, and it was not. The decoders' output fell while their ports had room and their
CPU time rose. They were replaying suspect chunks in the sandbox, at five blocking round trips each, and a new route counted
as live until its first chunk had begun. So these chunks had priority over the streams that the failure had spared. A busy
machine, and a child process that starts by faulting in huge pages, only made each one slower. That probably also explains
the decoder whose throughput halved in one SIGKILL run. The limit went back to 30% for the time being.

## The recovery share again

At 30% the storm stalled for 3.7 to 5.5 s, while the stages' ports stayed under 85%. The simulated runs are a 14 s copy with only
the second fault. One run each.

| Share | Simulated stall | Median stage port while the backlog drains | `failover_storm` | `failover_storm_real` |
| --- | --- | --- | --- | --- |
| 30% | 5.0 s | 80% | 3.7 to 5.5 s | 7.5 s |
| 45% (**chosen**) | 2.7 s | 92% | 3.2 s | 6.0 s |
| 60% | 3.0 s | 95% | Not run | Not run |

Unaffected streams kept 100% in all but the last column, where they kept 98% with both shares. In the real `failover_storm`, one
elephant took 3.2 s, and every other stream under 3 s.

The 6.0 s run also took a checkpoint from 6 MiB of input on if that is ten times the state, instead of thirty; I did not measure the
two changes apart. An elephant's state was 0.8 MB, so it replayed up to 7.6 MB instead of up to 24. About 80 small streams and 17
elephants still took over 3.5 s, while some ingress ports were full for 3 s. Probably the cause is the replay of all the input
since the small streams' checkpoints, which are up to 30 s apart. More checkpoints would [cost capacity](data-path-cost.md). Not
tried: giving long replays the first slots.

The figures of the final version are in [capacity](capacity.md#faults).

## After the changes for gray failures

Every run of `failover_storm` at `c3530da`, in order. The seed is the file's own plus the given number.

| Seed | Machine | Result | Longest stall | Unaffected throughput |
| --- | --- | --- | --- | --- |
| 0 | 24 of 32 vCPUs, beside other tests | **Failed** | 10.3 s | 0.74 |
| 0, twice | 32 vCPUs, beside the promise check | **Failed**: the final elephant p99 was 100.3 and 100.6 ms | 5.4, 5.2 s | 1.0, 0.98 |
| 0, 100, 200 | A second VM, whose vCPUs waited 1,900 s for the host | **Invalid, and failed**; 246, 2,446 and 0 accepted chunks had no result at the drain timeout | 27, 33, 12 s | 0.20, 0.15, 0.70 |
| 300, 400 | That VM, minutes later | Passed | 2.9, 3.1 s | 1.0 |
| 0, 100, 200 | The first VM, idle | Passed | 4.1, 2.9, 3.5 s | 1.0 |

Between the two runs of the second row, `e0fadc7` failed too, with a p99 of 280 ms and a stall of 7.2 s. So I take CPU time as the cause.

## A stage near its limit

In `lasting/lost_stage` the surviving decoder needs 85 to 90% of its time, I/O included, and every run broke both limits of P3. I had
blamed admission for not counting I/O, but the load before the fault was under 50% either way. Listing each second's due and delivered
bytes for unaffected, rerouted and new streams showed the real causes:

- Catch-up work took all spare time for 12 s and counted as load, so new streams were refused for that long.
- They then opened together, with 200 Mb of their taps' backlog, as live traffic. Fair turns starved the established elephants, the
  stage refused streams again, and this repeated every 7 s.
- With those fixed, a rerouted elephant stalled for 15 s, because it got as many bytes per round as each of 300 small streams.
- Replaying every chunk in flight in the sandbox cost about 1 s of the survivor's time. A round trip to it takes 135 to 230 µs here.

Each row lacks one change. Cells are the longest stall and the unaffected streams' share. The simulated survivor is 92% busy (two seeds).
The real runs (three, of the scenario itself) shared a machine whose load average was about 40, which hides most differences.

| Version | Simulated | Real |
| --- | --- | --- |
| Before (one simulated seed; three real seeds) | 13.0 s; 63% | 13.2 to 15.9 s; 44 to 46% |
| **All changes** | 4.2, 4.5 s; 97, 99% | 4.4 to 9.1 s; 95 to 98% |
| Without: the load report leaves out catch-up work | 14.1, 20.1 s; 89, 93% | 7.3 to 8.6 s; 99 to 100% |
| Without: a stream that opens after a refusal yields for 5 s | 4.5, 4.7 s; 97, 99% | 4.5 to 7.3 s; 77 to 100% |
| Without: recovering streams take turns of one chunk | 6.1, 7.0 s; 97, 99% | 6.6 to 8.7 s; 97 to 100% |
| Without: a stream recovers until its results have caught up, also across a move | 6.1, 7.3 s; 92, 98% | 6.0 to 7.2 s; 94 to 98% |
| Without: recovery gets 5% instead of 20% while live streams have a backlog | 4.4, 4.5 s; 89, 97% | 4.2 to 8.7 s; 97 to 99% |
| Without: survivors take new streams up to 97% instead of 90% | 6.5, 7.4 s; 93, 98% | 4.4 to 9.3 s; 93 to 100% |
| Without: no sandbox for chunks that are younger than the hop's silence | No sandbox | 5.9 to 10.3 s; 95% |

Tried and dropped:

| Attempt | Result |
| --- | --- |
| The sandbox runs on its caller's CPU | 40 instead of 135 µs per round trip on idle cores, and 165 instead of about 200 on busy ones |
| Links batch as if a stage's timer cost were CPU time | The survivor used 0.2 cores either way |
| A stream that opens after a refusal yields until it has caught up | No gain at a simulated 97%. At 108%, unaffected streams kept 78 to 97% instead of 97 to 100%. |

Capacity remains a condition. At a simulated 97%, new streams are refused for 10 to 11 s, and at 108% for 20 to 24 s; open streams stall for
under 5.3 s in both. Twelve real runs at a load average of 60 to 105, half of them with the batching above, all failed, and six were
invalid: the survivor had less capacity than the load, and new streams waited 13 to 49 s. Unaffected streams kept 52 to 94%, and four runs
ended with up to 3,925 accepted chunks still queued.

### After SIGKILL

The promise check repeated the scenario with SIGKILL, and unaffected streams kept 46%. A rerouted stream's next chunk was young, so it counted as
caught up while its replay was still queued. Its backlog then looked like an overload, and other streams' chunks were refused. A stream now
recovers at least until its first new result: at a simulated 92%, unaffected streams keep 100% instead of 94%, and none of their chunks is refused.

Beyond the capacity, each row adds one change. Cells are the unaffected streams' share in one simulated run.

| Version | SIGKILL, 103% | Silent failure, 108% |
| --- | --- | --- |
| That rule, and an overdue tap backlog counts as an overload | 79% | 93% |
| Catch-up work reports a load of at most 1 | 71% | 77% |
| A stream that opened after a refusal yields until it has caught up, after all (**chosen**) | 82% | 93% |
| A stream whose chunks were refused yields too when it is admitted again | 79% | 93% |

These differences are small for single runs. The last change also cost 3 points at 92 and 97%. At 113%, every version keeps under 75%.

The test of that fix had passed by chance. An unrelated change made it fail, and then 17 of 20 seeds refused chunks of established streams.
A trace showed the live backlog just above the 0.2 s that count as an overload, while the replay had lowered the delivered rate by a third.
Admission then allowed 85% of that low rate, and the refused streams' return started the next overload.

| The live backlog that is an overload | Seeds with such busy replies, at 92% | Unaffected streams, 4 seeds at 97% | At 103% |
| --- | --- | --- | --- |
| 0.2 s | 17 of 20 | 86 to 95% | 83 to 97% |
| That plus the shard's own recent replay, up to 0.5 s | 2 of 20: other shards' replays count too | 99 to 100% | 93 to 99% |
| 0.7 s for 5 s after a reroute (**chosen**) | 0 of 20 | 99 to 100% | 98 to 99% |

Above 100%, new streams still wait for 8 to 18 s. A saturated stage that computes on the CPU spent 18% of its time on I/O here, and one with
timer costs about 30%, mostly to wake its peers. I did not add I/O to the load that admission sees: batching makes it shrink as the load
grows, so its share before a failure says little about its share after one.

### Poison chunks

A hanging chunk reached a second node in two ways: a failure in another stage replaced the stage at which it was isolated, and a new ingress
primary knew no suspects. Both are fixed for accepted chunks whose checkpoint names the hop. The check found two cases that remain: a
checkpoint from before a move, and a chunk that was forwarded but not accepted. Covering those would run every moved stream's next chunks in
the sandbox at every stage, which I did not try.

The cause of the first was that a checkpoint's hops are stale after any reroute, not only after a move, so blanking the hop that a move
leaves would have fixed one case of several. The sink already logs a fence before a route carries a chunk. That entry now has the route's
hops and suspects, and the sink compares the hops of a new primary's route with them. This also fixed a third case, a primary change during
the isolated replay, and streams without a checkpoint no longer run in the sandbox at every stage. For the second case, a route forwards at
most two unaccepted chunks. The alternative was that the tap reports what it has sent; that changes both clients, and includes up to 1.5 s
of chunks that a silent primary never forwarded.

The next check showed that the rule was still too narrow. Any reroute in the 1.5 s before a hang is detected lost the suspects, because
the route that finally blamed the hop had carried no chunk. The comparison of hops now applies to every unplanned reroute. It also found
that ingress waited only 50 ms for a hop's report after the sink had closed the route. With 30 ms of delay on one node, a crashing chunk
ended all three nodes of its stage, and a throwing one was never quarantined. That timeout now doubles with each failure.

The limit of two chunks slows one bulk `send` with 64 KiB chunks: 2.28 s against 2.08 without it (medians of six). The default chunk size
and the capacities are unchanged.

I kept `kAllStages` instead of a set of stages: the previous build sends and expects it, so a set would need both encodings.

### Runs at `ce85c51`

On idle VMs, `failover_storm` stalled for 2.4 to 3.1 s in five seeds, for 2.9 s with 4 MB chunks and for 5.3 s with the real stages.
After `failover_storm_kill` had failed its final p99 in one of four runs (132 ms), I alternated it
three times with `a3e14a7`. The final elephant p99 was 59 to 61 ms against 57 to 69, and the stall 0.5 to 1.4 s against 0.7 to 3.7; the older
build's worst run was invalid. So I take the host as the cause of the failure. Without pacing, the storm had failed at `c3530da` (79%), and passes now.

At `dd15e8a`, on a VM whose host took 1 to 8 cores, `failover_storm` failed its final p99 (217 ms). `kinsale`, `skew` and `failover_storm_real`
were invalid there, and the first two failed their p99.

`faults/pause_node` failed in 2 of 145 runs, and in 0 of 36 at `a3e14a7`: an elephant that counted as unaffected stalled for 1.6 s.
The [probable cause](gray-failures.md#a-partition-swap-just-after-a-silent-failure) is a partition swap that routed it to the paused node.

### Runs at `8646083`

[Capacity](capacity.md#faults) has the storms. `overload`, `skew`, `eager_overrun` and `eager_latency` passed once each on the same VM.
The storms' stalls are 0.3 to 0.9 s above those at `ce85c51`. The host took up to 0.8 cores, and I did not alternate the builds, so I cannot tell
whether the additional chunks in the sandbox are the cause.

## Ingress ports near their limit

With the surviving ingress ports at 80%, unaffected streams kept 80 to 94% of their throughput while the others caught up.

## The real stages near their capacity

`failover_real_ports` fails one node of every role silently. Timelines of the route states at ingress showed three parts: 0.75 s until the
new map and 0.85 s until the stage nodes are ejected; then the replay, which was 2.5 s of input on average; and the backlogs of the streams
that already had a result, which took half of the ports while a thousand others still waited for a slot.

Each cell is one run on real processes, on 18 cores that other jobs oversubscribed (load average 30 to 55).

| Version | Longest stall | Unaffected streams keep |
| --- | --- | --- |
| Before | 10.1 s | 97% |
| Streams with a new result send one chunk per second while others wait for a slot | 8.5 s | 100% |
| **Chosen:** instead, a checkpoint after 10 times its size of input, not 30 | 4.9 s | 100% |
| Both | 4.8 s | 95% |
| Both, and they yield until the last slots are free too, for at most 2 s more | 3.2 s; 2.9 s | 100% |
| The same, but only while the stages have a standing delay | 5.4 s; 4.7 s | 36%; 99% |

The fourth row gained nothing because the streams with the longest replays still held slots when all others released their backlogs.
The fifth row meets the goal of 3 s, but it leaves ports idle: in two simulated seeds, `peak_failure` delivered 5.1 to 5.6 Gb/s in its
third second instead of about 8, stalled for 6.0 and 7.5 s, and its elephants needed 17 and 22 s to catch up instead of 11. The last row still
stalled for 5.0 and 6.0 s against 4.0 and 4.3 in a shortened copy. So the fifth row is only in `experiments/first_results`.

The checkpoints were earlier [measured](data-path-cost.md) to cost 2% of the CPU time. With ports to spare, the stall of the first version
varied from 1.5 to 4.6 s with the machine's load, which hid every difference.

Not tried: ejecting a silent stage node sooner. The watchdog must first report a slow call, and the map change takes almost as long.

## The weight of a backlog

When a node of every role fails beside ports that are then 91% busy, the longest stall exceeded 10 s in 2 of 60 seeds. Its chunks waited in the stages, beside the backlogs of streams that already
had a new result. Cells are the mean and the highest stall in seconds, over the same seeds of `FailoverOfEveryRoleUnderHighLoadKeepsTheStallLimit`'s scenario.

| Change | Mean | Highest |
| --- | --- | --- |
| `backlog_weight_factor` of 1 | 7.63 | 11.2 |
| 0.5, as before | 7.54 | 10.3 |
| **0.2** | 7.18 | 9.3 |
| 0.1 | 7.14 | 9.5 |
| 0.5, and a `max_replay_time` of 0.8 s instead of 2 | 7.53 | 10.6 |

Wrong guesses, on 24 seeds: 12, 24 or 100 recovery slots instead of 48 give means of 7.4 against 7.5, and only change which seeds are slow. The slow seeds do not move more partitions.
