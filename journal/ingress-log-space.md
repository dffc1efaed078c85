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
