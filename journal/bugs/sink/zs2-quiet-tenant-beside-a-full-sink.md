# ZS2: a quiet tenant with many open streams cannot open another beside a full sink (open)

**Found by** a model tester. 0.2.0 passes its case.

**Symptom.** One tenant filled a sink's log of 8 MiB to 81%. Another had a running `export`, nothing unread, and 400 streams that had been idle for 15 s. Its new stream's accepted chunk had no result after 40 s.
With the default log of 1 GiB that takes about 12,000 streams per shard (calculated).

**Cause.** `Sink::has_space_for_stream` counts all of a tenant's stream entries as one stream, so that a burst of new streams leaves space for the results that end them.
A consumer without a recent commit [may have stopped](sp4-stopped-consumers-fill-sink.md), so its tenant sees only about 1% of the log as free. Without a result there is no commit, so the state lasts.

**Not attempted.** The check could leave out the entries from before the shortage, but the partition does not know which those are after a failover. Without the check, a burst of short streams stops a small log for good, which is worse.

**Tests.** `QuietTenantWithManyStreamsOpensAnother` is expected to fail; `QuietTenantWithFewStreamsOpensAnother` is its control.
