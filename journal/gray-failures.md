# Gray failures that last

## Problem

The fault scenarios last 6 s at a tenth of the capacity, so they cannot show a stall of 10 s, or what happens when a faulty node
looks idle again. I ran about 100 variants of 45 s in virtual time: four nodes per role, ports at 45%, stages at 40%, and a third
of the streams with a mean lifetime of 5 s. Single ports, dropped directions, pairs with a stage node, pauses and crash loops
passed. [Ingress and sink nodes](slow-holders.md) have their own entry. Cells are the longest stall and the unaffected streams' share.

| Fault of one stage node | Before | After | Cause |
| --- | --- | --- | --- |
| 100 times slower | 41.6 s, 50% | 2.3 s, 99% | Streams left only by planned moves, which wait for their queued input |
| 20 times slower | 21.1 s, 52% | 3.2 s, 99% | The same |
| All ports at 5% | 15.4 s, 100% | 2.9 s, 100% | The same, and a congestion factor times no load is no load |
| The same, with cheap stages | 25.5 s, 100% | 2.9 s, 100% | The same |
| All ports down for 2 s of 4 | 4.1 s, 66% | 2.4 s, 99% | It returned idle, so the others moved healthy streams to it |
| One of two crashes; the other is at 63% | 36.1 s, 62% | 3.6 s, 91% | Admission demanded headroom for a second failure |

## Changes, in order

1. **Reroute from a far slower shard, and a slow start.** Not measured apart. They fixed the first five rows. With two or three
   nodes in the stage, 9 of 14 variants still failed.
2. **Cap outliers in a stage's mean load, and do not compare with a peer in its slow start.** One node's queueing penalty had made
   the whole stage count as overloaded, and one producer had ejected the healthy survivor. The variants passed at a lighter load,
   but five that I repeated at the original load still failed, with stalls of 11 to 26 s for new streams.
3. **Count failed shards as idle for admission,** up to a survivor load of 90%. I first took those refusals for the design's
   intent. But refused streams returned with a backlog and overloaded the survivors, even after a plain crash. Four of the five pass.
4. **No slow start after a first restart.** With it, the new nodes of `balancing/joining_nodes` had 0.58 of their share, where 0.85
   is required. A crash loop's longest stall rose from 2.5 to 3.7 s.
5. **Isolate the chunks in flight at a slow hop,** as at a lost one. A log showed a crashed node reported as slow just before its
   link timed out, so a hung stage would be too. No test has that timing.
6. **A third of the cost per byte, not a fifth.** One of three nodes at 53% became four times slower, and new streams were refused for
   23 s; now 4.3 s. At half the cost, another variant's unaffected streams fell from 100 to 84%.
7. **A link delay from 100 ms on, for longer.** A lone stream's credit window kept the delay under 500 ms, and it stayed on ports at 5%.
   With such a node in every role, the stall fell from 12.2 to 8.1 s in virtual time, and was 7.1 s on real processes.

Rejected on paper: probing a stage node's ports with padding, which needs a new message and finds no slow CPU; and restricting
several nodes at once, which could remove more capacity than admission reserves.

Three of the faults also pass when they last 235 s. `skew`, `overload`, `eager_overrun`, `tenant_surge` and `unequal_nodes` pass in
virtual time and eject no shard.

## Slow ports in every role

The [fifth check](promise-check.md#the-fifth-check) measured stalls of up to 10.6 s. I logged each stream's routes, resets and results at
ingress. The worst streams left one slow hop after 1.4 s. The report of the next came 0.1 to 0.9 s later and was ignored, so they waited in
that hop's queue. The detection times overlapped, and the slow ingress node was removed after 2.3 to 2.7 s.

Cells are simulated: the range of the longest stall, and the seeds that fail a criterion.

| Version | Ports at 5% | At 2% | At 10% | Two nodes per stage |
| --- | --- | --- | --- | --- |
| Before | 5.8 to 13.5 s; 5 of 12 | 9.0 to 15.5 s; 4 of 5 | 5.0 to 6.1 s; 0 of 5 | 11.8 to 24 s; 4 of 4 |
| One reroute per stage between two results | 2.8 to 4.3 s; 0 of 12 | 2.8 to 5.2 s; 1 of 5 | 4.1 to 5.8 s; 1 of 5 | 10.0 to 16.4 s; 4 of 4 |
| The slow start pauses while the ports are slower | | 2.8 to 4.1 s; 0 of 5 | 4.1 to 5.8 s; 0 of 5 | 13 to 25 s; 6 of 6 |
| It gets no stream that exceeds its share | | The same | 4.1 to 5.4 s; 0 of 5 | 14 to 31 s; 6 of 6 |
| A producer drops a move request without a target | | | | 3.3 to 5.4 s; 0 of 8 |

The variants ran for 20 s in the first two rows, and then for 30 s. With two nodes, a slow node is idle, so it never learns that a
next hop is slow. Its notices alone were a quorum, and the healthy node shed up to 135 streams in 2 s to the slow one.
Of ten runs with all changes, one fails without the pause (10.1 s), and three without the limit on a stream's size (unaffected
streams keep 0 to 42%).

| Real processes, with all changes | Longest stall | Unaffected streams keep |
| --- | --- | --- |
| The scenario, 12 runs of 6 seeds | 3.2 to 5.1 s | 91 to 100% |
| Ports at 2%; at 10% | 3.7, 4.0 s; 4.5, 5.3 s | 100% |
| Two nodes per stage | 6.1, 6.7 s | 92%; the second run had no such stream, which fails the criterion |
| Five per stage, six holders per role, twice the load | 4.5, 5.1 s | 94, 97% |
| 30% of the load | 4.2, 5.3 s | 100% |
| Four per stage with two shards, 1.5 times the load, ports at 3% | **8.1**, 6.2 s | 93, 96% |

The variants have new seeds, and the last was not traced. Eight earlier runs of the scenario had 3.7 to 4.7 s. Four of them were invalid, at a load
average of 67; one of those had 75% for four unaffected streams, and one had none. At a light load the detection times do add up, to
about 1.4 s per stage, because a slow hop passes on too little to fill the next one's queue.

Other scenarios: all of `faults/` passed. `single_ports` failed with 79% beside two clusters and three simulations on 11 cores. Beside three clusters,
it and `slow_stage` failed with and without these changes. With cores to spare it passed twice (1.6 and 1.3 s; 100%).
On the shared machine, `reconnect_30000` failed once with 10.5 s and passed once with 9.5 s. Two runs were invalid, because the load
generator was late: 7.5 s with these changes, and 13.3 s without.

## A bulk stream is no fault

One unpaced stream delays any link that limits it, and idle links have no delay. With 2 x 5 Mb/s it was rerouted 7 times and took 42 s.
An idle link shows no rate either, and a probe would need a new message. So the first reroute stays, as the experiment. After it,
a link must also drain at under a third of the best rate shown. Frames' round trips count for that rate, so that a lightly loaded
stage still finds its second fault.

That gave 26, 26 and 30 s. In the third, one frame waited for seconds, [because of a path's window](multi-port-hashing.md#probing-a-slow-path).
With that fixed, six runs took 25.6 to 28.4 s, with one reroute each.

## A partition swap just after a silent failure

`faults/pause_node` [failed in 2 of 145 runs](recovery.md#runs-at-ce85c51). The guess was a wrong measurement: a swap between the runner's survey at 1.7 s
and the fault at 2 s. But in 160 traced runs the first swap came between 2.0 and 3.0 s, and none failed. Nor did 1,600 simulated ones. Ten
clusters on ten cores failed in 22 of 50 runs, but in another way: they lacked CPU.

With the fault at 2.15 or 2.25 s, 2 of 100 runs on real processes failed, with the same trace. The swap came 20 to 50 ms *after* the fault, and before the
elephant's first checkpoint at about 2.3 s. The new primary had no hops for it, and the new route took the paused decoder, whose link had a delay of
only 16 ms. After about 100 ms, that delay keeps new routes away. The stream had not used the decoder when it failed, so the measurement was right.

| Option | Result |
| --- | --- |
| Survey the routes later | Rejected: it would hide a real stall |
| An early first checkpoint | Not built: it costs every new stream a snapshot of each stage |
| **Chosen:** when a route attaches before the first checkpoint, log an empty one with the hops | One small entry per new stream, in the existing format |

## Slow nodes that looked like an overload

That entry changed the simulator's timing, and the test with a slow node in each stage of two failed. It had passed by chance. Of 25 seeds, 4 had no
unaffected stream, and in 12 of the others those streams kept under 80%. Most had got busy replies before the slow nodes were detected.

A slow node sees a queue at every next hop, and reports that as the load of later stages. Its producer took a mean with outliers capped at twice the
median. Each stage thus raised the estimate, from 0.5 to 0.75 to over 1.

| Load of later stages | Busy replies per run | Seeds under 80% |
| --- | --- | --- |
| Capped mean | 30 to 1,807 | 12 of 21 |
| **Chosen:** lower median | 27 to 52 | 2 of 21 |

The test keeps its seed, and the 80% if any stream is unaffected. It now also limits the busy replies, and every stream's stall from 12 s on. That stall was
0.6 to 2.8 s, and 4.0 to 20 s without the check for a move's target; the 10 s limit alone missed that mutation in 5 of 25 seeds.

## What still fails

- The controller can move a partition's backup to a node that has been silent for under 0.4 s. That stalled an unaffected elephant in 1 of 150 simulated
  variants of `pause_node`.
- After a stream's move, its checkpoint names the previous hops until the next one, so a partition swap can send it back.
- With two nodes per stage, the slow start gives healthy streams to a node that is still slow, where a chunk takes about 1 s.
- A producer whose own ports have become slow can still report a healthy next hop, which uses up the stream's reroute for that stage.
- `lasting/lost_stage` passes in virtual time, where I/O is free. With one shard per node it failed twice on real processes (13 and
  18 s; 64 and 60%), because I/O added 22% to the survivor's 63%. Admission does not count that time.
- With two shards and the same stage time, it passes 4 of 6 runs. The unaffected elephants fall behind while the survivor is
  saturated. My guess was that a planned move turns a recovering stream into a live one. Keeping its class gave 51 to 76% in four
  runs, so I reverted that.
- Letting admission ignore the load of recovering streams gave 79 to 97% in twelve runs, against 74 to 97% in eight without, so I reverted
  that too. With ten clusters on 22 cores, I/O takes longer, the survivor is overloaded, and every run fails (13 to 65%; up to 24 s).
