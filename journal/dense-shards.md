# A failover with 130,000 streams per shard

## Problem

In `scale/dense_streams_failover`, one of three ingress shards fails under 400,000 quiet streams. The stall was 17.5 s on an idle 32-vCPU VM, and 67 s on contended machines, where it had not drained 40 s after the load.

## Causes and changes

| Cause | Evidence | Change |
| --- | --- | --- |
| A tap client visited all its streams for each map and each hint | A third of the load generator's time | Streams are grouped by partition, and only a group whose status has changed is visited |
| Ingress measured every stream's blocked bytes ten times per second | 26% of a saturated shard | The interval grows by 20 µs per stream beyond 5,000 |
| Its maintenance visited every stream 2.5 times per second | 12% | A round visits at most 16,384 of those that only wait for their tap |
| `status` walked a tree of all streams | 6%, at one request per second | It prefetches by partition: 3% |
| 133,000 streams reopened within 50 ms. They timed out in the shard's queue and asked again, and at 120,000 pending channels ingress closed the taps' links, with the streams that the failure had spared | The log named that limit | A tap has at most 512 unanswered openings per shard, or 64 for streams without input. A stream that gets a chunk goes first |

**Wrong guess: the client's scan was the cause.** With only that fixed, the contended machines still collapsed, and so they did without the ingress scans. They were saturated before the failure.

## Result

With all changes, three runs on the 32-vCPU VM stalled for 9.4, 5.9 and 4.9 s, with a p99 of 6.0, 2.1 and 1.7 s. The first refused 4% of the chunks; in it the controller replaced the primary before any election.
The changes' gains were not measured apart there.

What remains is work per stream: each successor loads, reopens and reroutes 67,000 streams beside its own.

| Not done | Why |
| --- | --- |
| Reopen a quiet stream only at its next chunk | Ingress would report it as disconnected, and free its name for another tap after 4 s. |
| Review a link's channels only when their window shrinks (3%) | A window that grows and shrinks between two ticks could leave a report unsent. |
| Index a last stage's routes by partition | It visits all for each batch of hints, but only when a sink fails. |
