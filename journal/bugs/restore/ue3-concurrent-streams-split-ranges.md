# UE3: concurrent streams displaced the ranges of ended ones

**Found by** a model tester, as a hole in the fix of [QE4](qe4-restore-repeats-ended-streams.md).

**Symptom.** A restore repeated recomputed results if the partition had since had 17 concurrent streams with ended ones between them. For `export` it took 70.

**Cause.** Each open stream splits the range of the ended streams' origins, and the number of ranges had a fixed limit. A library's cursors also held only 64 positions.

**Fix.** Each position of an open stream permits one more range, so concurrency displaces none, and the ranges merge as the streams end. The cursors hold 2,048
positions per partition, which with their ranges take half of the keys that the format has.

**Rejected.** A range that spans the origins of open streams is smaller, but omits results once such a position is dropped.

**Cost.** Up to 32 more bytes per open stream. With an ended stream between any two open ones, Python's time per result with `cursors` rose from 106 to 147 µs
at 64 open streams in one partition, and from 433 to 910 µs at 470. At 8 it stayed 50 µs (one run each, on a busy machine). No format changes.

**Tests.** `CursorMap.ResultFromBeforeManyConcurrentStreamsIsRecognized` replaces the expected failure, and `test_result_from_before_many_concurrent_streams_is_recognized` is
its namesake for Python. Both fail without the fix.
