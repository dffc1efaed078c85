# Small sections as one message

## Problem

A 2 KB chunk was three items on every hop. The sink gave each result an entry writer, found its stream again in a tree at
the commit, and read the result back from the log for each consumer. In a profile of `small_chunks`, 87% of the sink's
samples were in user code, and no function had more than 6%.

## Decision

- `WholeChunk` and `WholeBarrier` carry a section of up to 4 KB in one message. `SectionReader` presents one as begin, data
  and end, so suspension, sandbox calls and result pieces keep one implementation. A worker merges any section that
  begins and ends in one turn, so a large chunk with a small output gains too.
- The sink leaves a whole result in its channel until the accept mark, and then appends it without a writer. If that is
  not possible at once, the result takes the general path.
- A result's bytes stay in `Reserve::kForward` until the commit, and go from there to readers that have caught up.
- The first stage verifies the carried checksum in its turn (I17). CRC-32C rose from 2.0% to 4.3% of reassembly's samples.
  Input that a stage forwards whole keeps its checksum.

The accept mark does not travel with the chunk, because the chunk would then wait for the commit (I5). Results do not share
log entries, because a cursor is a partition's entry index, and a batch has about one result per partition.

## Measurements

Each row is one run of 10 s, on a 32-core machine with other work, except the last, for which that work was paused. `335842a`
has link-time optimization, and its runner preallocates memory and sets no retention. The other rows have neither, and include
unrelated changes. So the changes above were not measured alone, and differences of 20% mean little.

| Busy cores | Reassembly | Stages 2 to 4 | Sink | p99 ms |
| --- | --- | --- | --- | --- |
| 100,000 chunks/s, 3 nodes per role: `335842a` | 0.59 | 2.02 | 1.98 | 171 |
| The same: `6ad4099` | 0.57 | 2.18 | 1.66 | 87 |
| `kinsale`, 10 Gb/s: `335842a` | 2.09 | 2.16 | 1.24 | 19 |
| The same: `6ad4099` | 2.38 | 2.36 | 1.34 | 31 |
| 300,000 chunks/s, `topologies/small_chunks.json`: `7ae4143` | 1.20 | 3.52 | 4.80 | 44 |

The guess that one item instead of three would make the light stages cheaper was wrong at these loads. About half of their
samples are in the kernel, in wake-ups and TCP. What remains in the sink is spread over the transport's channel lookup, the
log's index, and the route, stream and partition objects.

## Not adopted

A patch that collected a frame's accept marks overlapped those cache misses. Its one run at 300,000 chunks/s failed, with 77% of the load
delivered and a p99 of 5.9 s, directly after the passing run above. The cause is unknown and may be unrelated to the patch.
[Group prefetching](chunk-cost.md) has replaced it. Flat stream tables and progress messages per batch were not built.

## Commands

One run each, on the same busy machine, with the older build first. It shows no regression from the rewrite of `send`.

| Seconds | `335842a` | `6ad4099` |
| --- | --- | --- |
| `send`, 1 GB file | 1.30 | 0.97 |
| `send`, 1 GB pipe | 1.84 | 0.95 |
| `results`, of 48 MB of one-packet flows | 0.55 | 0.50 |
| `export` to files, the same | 0.50 | 0.42 |
