# Letting streams finish in a full ingress log

Checkpoints of open streams could fill the log. Every chunk was then refused, although only more chunks end a stream and free
its checkpoint. Tombstones did the same: 342 bytes of log and 1.5 kB of heap each, for a week.

## Checkpoints

The measure is the simulator's `large_checkpoints` profile, in which the streams' state is 80 to 150% of the log.

| Rule, cumulative from the second row | Schedules that never end |
| --- | --- |
| A banker's rule on each stream's measured snapshot size | 34 of 48: the log fills before the first checkpoint gives a size |
| The last third is for one stream at a time, the one that retains most | 28 of 96 |
| It passes on as soon as that stream finishes | 17 of 96 |
| No checkpoint that would be discarded is repeated | 5 of 192: such checkpoints had taken the log's bandwidth |
| Checkpoints are spaced by their size, and a tenant's share applies to retained bytes | 2 of 800 |
| A primary starts to use the reserve only after the holder's log has stopped growing | 0 of 1,200 |

The wrong guess behind the last row: the reserve is granted per primary, but space is per holder, so three primaries' streams
filled one holder together. The delay is shorter for a larger stream, which orders them without a message.

That delay applied only at the start, and not below 83% of the capacity, so streams that had started went on together until none
could finish. The profile showed it in 1 of 6,000 schedules, but a grid of 72 scripted loads, with 2 to 4 primaries and states of
14 to 24% of the capacity, deadlocked in 23. A shard now backs off whenever the others' bytes grow.

| Variant | Deadlocks of 72 |
| --- | --- |
| A backoff of 50 to 100% of the delay; a waiting shard follows a fall of the usage by a quarter of the reserve (chosen) | 0 |
| 80 to 100%; or a tenth of the reserve | 0; 0 |
| 20 to 100%, which lets a smaller stream win | 2 |
| Only a fall by the whole reserve, so that a finished stream conceals the growth of the next | 2 |

This is a randomized protocol, and not a proof of I14.

## Starvation

About one schedule in 100,000 stalled for over 10 s behind busy replies. The figures are the longest stalls of the same 1,500
`heavy_load` schedules, forced to have a lasting fault and many streams.

| Rule, cumulative | Mean | Over 5 s | Over 7 s | Maximum |
| --- | --- | --- | --- | --- |
| A report of a full sink refuses the tenant for 2 s | 2.42 s | 144 | 30 | 9.7 s |
| It does so only while a stream waits for the sink | 1.93 s | 58 | 1 | 7.2 s |
| A stream's share of the log grows with its wait, relative to the tenant's longest | 1.77 s | 21 | 2 | 7.6 s |

The guess was that unfairness dominated. The timer mattered more: the sink was full for a moment, and the pipeline then idled.
Exempting starved streams from the tenant's share was rejected without a trial, because they would take the state reserve. In the two
longest stalls that were examined afterwards, most refusals came from the overload limiter.

With a slow backup, the reserve's user also kept it for good, although its checkpoints returned every chunk. Such a stream now passes
it on, which cut a scripted stall from 16.4 to 6.3 s. The first version of that repeated the backoff at each turn, so a log
that was 94% full took one chunk in 1.8 s. A turn there still takes 0.3 s, for the checkpoint and the next tap's retry.

With writes of 80 ms, compaction stops a small log for up to 3 s at a time, and a stream with a low weight waited through several
such stops for one chunk. `ResultsStarveNoFenceAndNoReleaseInSinkLog` reached its limit of 5.5 s on 22 of 100 seeds without the
rules above, and on 17 with them. Serving a chunk first once it has waited 2 s leaves 9, and 6 if a session with a
congested backup is left out. A sevenfold weight for every stream without a backlog left 9, but changes far more schedules.

The reserve also went to streams that retained only a backlog. One of them put 2.9 MB into a log of 5 MB, and 29 others were
refused for 1.3 s. The standby was suspected, because the stall of 1.8 s appeared with it, but it had only changed the schedule. Now a
stream with a backlog gets none of the reserve while another of its tenant has waited longer. Over 16 seeds the longest stall of
`StreamsOfATenantTakeTurnsAtAFullLog` is 0.9 to 1.2 s, and once 1.5 s.

## Open streams

Two deadlocks appeared only with 6,000 streams open at once. Their records alone filled the log, because a tenant without a
backlog could open streams up to 115% of the capacity; records now count as backlog. And a sink that was full of open streams
made ingress refuse all chunks of the tenant, including the last chunks that would have freed it.

## Tombstones

An entry per tombstone is charged 256 bytes, and a million of them made a failover take minutes. They are now packed into
blocks, are not loaded as streams, and the oldest blocks go when they take a sixth of the capacity. Refusing new streams
instead was rejected: it stops the main job in order to protect a rerun of a days-old file.

## A restart after a failed sync

After a failed `fdatasync` the kernel marks the pages clean, so a restarted process read data that the device never got.
Dropping the page cache at start was not enough: the last good batch shared a page with the failed one, and reads gave `EIO`.
The start now rewrites and syncs the newest file first, and reads page by page where a read fails.

## Reserving space for state

A stage does not declare how large a stream's state will grow, and the default tables' maximum for each of 30,000 streams exceeds any log. So the reservation is per tenant, and of the
state that it already has: see [QT3](bugs/ingress/qt3-state-has-no-tenant-share.md). Growth beyond it gets busy replies. A stream whose state does not fit twice [still stops](bugs/ingress/ec16-large-state-fills-log.md).

A stage above `worker.state_limit_bytes` also sheds idle streams, down to 7/8 of it. Shed streams resume at up to a quarter of it per second.
