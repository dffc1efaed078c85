# XE3: idle streams displaced the ranges of ended ones

**Found by** a model tester, as a hole in the fix of [UE3](ue3-concurrent-streams-split-ranges.md).

**Symptom.** A restore repeated recomputed results if the partition had since had 16 open streams without a result, with ended ones between them. For `export` it took 64.

**Cause.** A stream gets its origin when it is opened, and so splits the range of ended origins. Only a stream with a result has a position, which permitted another range.

**Fix.** The reader counts the splits themselves. Each primary counts from a random origin, so ranges whose first origins share their high 32 bits are of one primary, and all but one of them are splits.
Each permits another range, up to 2,048, and there are never fewer than before. A wrong count only changes how many ranges are kept: each range stays exact, so none hides a result.

**Rejected.** Assigning the origin at the first chunk leaves no split, but a new stream's route is opened earlier and carries the origin. A higher fixed limit only moves the threshold, and enlarges
the cursors after any change of a primary.

**Cost.** 32 bytes per split. Some splits never close: those of a stream that was aborted or open at a change of the primary, and, for a Python reader of one `stream_name`, those of the other names.
That reader used to repeat results from before its last 16 generations. No format changes.

| Python with `cursors`, best of three on a busy machine | Before, µs per result | After | Entries of `cursors` |
| --- | --- | --- | --- |
| One range | 9 | 14 | 16 |
| 64 primaries | 25 | 42 | 101 |
| 100 splits | 23 | 102 | 544, was 101 |
| At the limit | 22 | 2,047 | 11,019, was 101 |

**Open.** Beyond 2,048 splits in a partition the oldest ranges are dropped, as [beyond 64 primaries](qe4-restore-repeats-ended-streams.md).

**Tests.** `test_restore_repeats_no_result_from_before_many_idle_streams` (all four readers), `CursorMap.ResultFromBeforeManyIdleStreamsIsRecognized` and its namesake for Python fail without the fix.
`ResultFromBeforeManyIngressPrimariesIsRecognized` had its primaries 1,000 origins apart, which now counts as one primary. They are random now, as in ingress, and it is still expected to fail.
