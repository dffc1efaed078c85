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

## What still fails

- `lasting/lost_stage` passes in virtual time, where I/O is free. With one shard per node it failed twice on real processes (13 and
  18 s; 64 and 60%), because I/O added 22% to the survivor's 63%. Admission does not count that time.
- With two shards and the same stage time, it passes 4 of 6 runs. The unaffected elephants fall behind while the survivor is
  saturated. My guess was that a planned move turns a recovering stream into a live one. Keeping its class gave 51 to 76% in four
  runs, so I reverted that.
- Letting admission ignore the load of recovering streams gave 79 to 97% in twelve runs, against 74 to 97% in eight without, so I reverted
  that too. With ten clusters on 22 cores, I/O takes longer, the survivor is overloaded, and every run fails (13 to 65%; up to 24 s).
