# RZ1, RZ2: after a restore, readers dropped new results or repeated old ones

**Found by.** A model tester.

**Symptom.** RZ1: `export` dropped an open stream's new results if the sinks had needed `cluster recover`, or if the destination
had an earlier consumer. RZ2: it repeated the results that were computed again from the backup's chunks.

**Cause.** A reader identified a result by stream and sequence. A recovery repeats that pair for the same chunk, and a restore
also for another chunk, in one stream and without a boundary that the reader sees. So keeping the positions loses results, and
clearing them ([RO1](ro1-restored-stream-is-filtered.md)) repeats some. The clearing also depended on a notice that a
recovery or a predecessor's state bypassed.

**Fix.** One rule, which needs no detection of a restore: a chunk's identity is its stream, its sequence and its origin. The origin
is the random incarnation of the ingress process that accepted it, plus the partition's history. It is stored with the chunk, and
so is in every backup, and it reaches readers through the route and the result's entry. Readers keep one position per stream and
origin, and never clear one. The last chunk of an abort, and the sink's result for a lost stream, have origins of their own; a
reader that was ahead of them used to drop the stream's end.

**Rejected.** A hash of each result: the backup may be of any age, so a reader would keep one per result for good. A hash chain
decides only at the reader's last result, which may never come again. One position with origins ordered by time drops unread
results when a later backup is restored after an earlier one. A new origin for each change of the primary would make the lists
grow with every planned move.

**Cost.** 8 bytes per chunk and result, in the logs and on the wire, and 28 per position in a destination.

**Limits.** Input that a tap sends again is a new chunk, so it is delivered again, as after a recovery of ingress. Telling it from
other input needs a hash of every earlier result. A reader keeps 32 positions of a stream and [64 ranges of ended ones](qe4-restore-repeats-ended-streams.md); beyond
that it repeats, and never omits.

**Tests.** `test_each_result_arrives_once_through_restores_and_recoveries` (both destinations and both libraries; all three cases
fail without the fix), `RestoreProperty` (3,000 seeded histories), `ResultsKeepTheOriginsOfTheirChunks`.
`test_input_that_is_sent_again_after_a_restore_is_exported_once` and `RestoreKnownIssue` are expected to fail.
