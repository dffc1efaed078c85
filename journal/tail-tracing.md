# Finding where the slowest chunks wait

## Problem

On 200 machines elephants waited 3 to 4 s while no ingress node used half a core. Counters and utilization could not say
in which queue, and a percentile per queue cannot either: the slowest 1% of one queue need not be the slowest chunks.

## Options

Only the last was built, so there are no measurements of the others.

| Option | Why not |
| --- | --- |
| A histogram in each queue's meter | It has no chunk identity, and counts a wait for the backup even if the stages took longer. |
| A trace message behind the chunk, to which each hop appends | It needs no collector, but changes the route's format, and is lost with a route that fails. |
| A flag that ingress sets for sampled chunks | It costs a bit in every record format, and a replay must remember it. |
| **Each shard samples by a hash of stream and sequence, and a reader joins the events** | Chosen. Nothing changes on the wire, and a replayed chunk is sampled again. It needs a common clock for the links. |

A shard adapts its threshold to at most 256 samples a second. The samples of different shards are nested, so a trace's
weight is the largest of its hops'. The probability follows the chunk's size: at one in 64, 40 elephants would give two
samples of their slowest 1% in 20 s (calculated).

With eager push a chunk is in all stages at once, so waits add up only for its last byte. The commit at ingress runs beside
the stages; the path follows it only if the result waited for its accept mark. An unsampled chunk costs a hash and a
comparison at a stage, and a few lookups in a small table at ingress and sink. The cost was not measured by itself.

## What it gets wrong

- Credit moves a wait upstream of its cause. The report therefore also names the nodes that slow chunks pass unusually often.
- A link's wait is not split between the sender's queue and the receiver's socket, and a `backup` wait names the primary.
- The first system test delayed the sink's disks by 150 ms and expected them at the top. The top was the tap's link, at
  399.7 ms, and rightly so: `send --rate-mbit-s 6` takes 400 ms for a 300 kB chunk.
