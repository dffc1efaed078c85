# PO7: an upgrade with a full sink repeated events

**Found by** a model tester.

**Symptom.** Every stored result existed at the upgrade, but streams got the `error` event about deleted results, and up to a chunk's
events twice. The new test has 10,025 repeats without the fix.

**Cause.** A full sink stops in the middle of a result. The comparison read that result's stored pieces only when its replay began, after
the checkpoint, and ingress ended no comparison while a result was unfinished. The pieces had to be deleted to make room for the rest, so
the route after the next suspension compared again and found nothing.

**Fix.** The sink reads the pieces at the barrier that follows the last whole result, and the checkpoint has their events, their size and
their line count. Ingress sends that barrier even if no chunk precedes it, holds the next chunk until then, and ends the comparison at that
checkpoint. Later routes then write equal bytes after the pieces, so they skip what they have stored like any replay. The minute after which
a full log stops keeping the results of a stream without a route now starts with the partition's first route, not with the sink.

**Rejected.** Keeping the comparison in the sink's memory does not survive a failover. Keeping the pieces until the result ends is a deadlock.

**Failed attempt.** The barrier first carried its position. Small barriers travel in a form without fields, so the sink refused every such
route; only streams with large state passed. The sink now knows the position from the results before the barrier.

**Limit.** If ingress has [no space](so7-comparison-checkpoint-is-discarded.md) for that checkpoint, the stream continues as before, with the `error` event if results are deleted.

**Tests.** `test_full_sink_upgrade.py`, with data that 0.2.0 wrote, and `ReplayComparisonTest.CheckpointReplacesTheStoredPieces`.
