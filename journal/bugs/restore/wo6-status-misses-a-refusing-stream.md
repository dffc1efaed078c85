# WO6: `status` exited 0 while a restored stream refused its tap for good

**Found by** a model tester, as a hole in the fix of [UL2](ul2-chunk-without-a-possible-result.md).

**Symptom.** The sink's snapshot was behind a stream's checkpoint, and no chunk followed that. Only `stream list` said so, and the tap's busy replies suggested waiting.

**Cause.** A stream counted as stalled only while an accepted chunk waited, and this one accepts none.

**Fix.** `status` also lists a stream that accepts no chunk because its routes fail, and the busy reply names `stream abort`. Admission still counts only waiting chunks.

**Cost.** None.

**Test.** `IngressRestartTest.StreamWhoseCheckpointIsAheadOfTheSinkAcceptsNoChunk` now checks the status, and fails without the fix.

**Can that reply advise an abort of a repairable stream?** No. A stage is loaded only for the restore section, after the route has attached, and by then the position is compared. On real processes, after a full restart with a
missing plugin, a corrupt one or a failing `create_processor`, the tap and `status` named that cause and no abort.

Another reply did: when stalled streams fill a tenant's share of the log, it said "see `stream abort`", even for a stage that was only down. It now refers to `status`.
`BlockedSpaceTest.ReasonForStalledStreamsAdvisesNoAbort` fails without that.
