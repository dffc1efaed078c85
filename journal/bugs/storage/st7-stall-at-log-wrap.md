# ST7: unread results stalled other tenants when the log wrapped

**Found by** a model tester. With unread results in 65% of the capacity of 1 GiB logs on 40 MB/s disks, another tenant's
streams stalled for 30 to 41 s.

**Cause.** The compactor went strictly oldest first. A run of full segments frees nothing, so writers stopped until all
of it was copied.

**Failed attempt.** Starting early by a headroom, and giving the writers a share of each copied byte, passed a unit test
but stalled the real load for 47 s. Each pass still copied 400 MB for 480 MB of new data, more than the disk had to
spare. The throttled sinks were impaired in turn, and their backfills made it worse.

Freeing segments in any order was rejected: it loses drop records and releases, which void older records.

**Fix.** A segment that is fuller than the mean is retained. Its entry records are copied and the head passes it, so
records still leave the log in order, but its fragments stay in their file. Recovery reads only the fragments of
retained segments. The compactor frees the emptiest of the head and the retained segments, so each step frees at least
the mean share of garbage.

**Cost.** A record type in segment format 3. A segment of tiny entries is retained only while five segments are free,
so a very long run of those is still partly copied.

**Second cause.** One run on loaded cores still stalled for 24.8 s. At first the limit of five applied to every segment,
but the writers stop only at three. Once they had outrun the compactor, it copied the whole run of full segments again.
Slowing one disk to 15 MB/s for 6 s at the wrap reproduced that (23.2 s): a sink stayed at 61 of 64 segments while it
copied 200 MB, was impaired, and its backfills filled the other two logs. A segment with few records is now retained down
to three free ones. With the slowed disk, three of four runs then stayed within 10 s. The fourth stalled for 12.0 s with
under 60 MB copied per sink, so not for that reason.

**Third cause, open.** A scripted simulation with a limit on each disk's throughput reproduces it at full size: 18 to 31 s, and 22 s even without
the slowdown. It is a feedback loop:

1. The balancer's moves add about a third to the writes, and put unread results into the same segments as short-lived ones.
2. At the wrap those segments must be copied, so a sink's writers reach the reserve and its delay rises to a second or two.
3. Its weight falls or it is impaired. The backfills of its unread results take the other disks' spare throughput, mix their segments, and
   fill their logs to 107% ([EC15](ec15-backfill-does-not-fit.md)). They are the next outliers.
4. Each move reopens its routes, and a route that waits for a saturated log times out after 3 s and starts again.

Each attempt ran four timings of the slowdown at half size, which stalled for 11 to 31 s without a change.

| Failed attempt | Stalls |
| --- | --- |
| No impairment for slowness if the node's copies do not fit elsewhere | 10 to 42 s. The weight alone moves the same copies. |
| The compactor reads 1 MiB ahead instead of 128 KiB | 30 to 38 s |
| Both | 22 to 55 s |
| A route's first entry goes before the results that wait for the log | 19 to 41 s |

Later attempts ran four timings at full size, which stalled for 9 to 40 s without a change. A log counts as costly to move if it is over 40% full.

| Attempt | Stalls |
| --- | --- |
| A backfill waits for the target's queued writes while free segments are short; or while 256 kB are queued; or both | 6 to 18 s; 9 to 18 s; 9 to 18 s |
| A costly log is not impaired for slowness | 9 to 37 s |
| Balancing moves no copy of a costly log | 6 to 11 s |
| Both of those | 3 to 5 s |
| A costly log counts as slow only after 10 s; or 20 s | 3 to 13 s; 3 to 36 s |
| After 10 s, and balancing moves none of its copies | 3 to 38 s |

So the moves are the cause, but only never moving helps. That was not kept: retention holds a busy sink between 40 and 60%, so a sink with a slow disk would keep its partitions for good.
What is left to try is to write backfills and copies to segments of their own.

**Tests.** `LogWrapKnownIssue` is expected to fail, and did with 16 of 16 timings. `RetainedSegmentTest`, `LogStoreTest.FullSegmentsAreRetainedAfterTheWritersHaveUsedAllFreeSegments`.
