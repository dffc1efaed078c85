# EC16: large stream state can stop a full ingress log (open)

**Found by.** A model developer, before 0.2.0.

**Cause.** Ingress keeps a checkpoint until the next is committed, and keeps every chunk since. If the next does not fit beside it, it is discarded, so no chunk is released
and the stream's chunks fill the log. Only more input ends a stream. A stage does not declare how large its state will grow, so admission cannot reserve it.

**What remains.** Such a stream gets busy replies for good, and loses nothing. A larger `log.limit_bytes` ends the wait; so does `stream abort`, with a loss. The manual limits a stream's
state to a quarter of a shard's capacity. Below that there are only tests, no proof: 60 of 60 `large_checkpoints` schedules passed with the [claims](shared-holder-deadlock.md).
Many streams that exceed the log together are [PC2](pc2-state-of-one-tenant-fills-log.md).

**Tried.** Nothing for one stream that is too large. The [banker's rule](../../ingress-log-space.md) and the claims concern streams that each fit, but wait for each other.

**Why it is not fixed.** State that exceeds the whole log cannot be stored in any design. Between that and half of it, a fix is possible, but was not built:

| Design | Obstacle |
| --- | --- |
| Release the old checkpoint before the new one is committed | A failure in between leaves neither, and the chunks before it are gone. That breaks P1. |
| Store checkpoints as differences, or replace them in parts | A new stored format, and a new interface for every stage and plugin. |
| Let the stages evict state when the log is full | Results would depend on the load, so a replay would differ (I9). |

**Test.** `KnownIssue.StreamWhoseStateTakesMostOfTheLogFinishes`, expected to fail.
