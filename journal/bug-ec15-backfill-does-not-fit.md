# EC15: a backfill that does not fit waits for a consumer

**Found by** the simulator's `unread_tenant` profile. After a node loss, live data above 68% of the limit keeps one
complete copy. `status` reports it, and tenants that are being read continue from a reserve.

**Failed attempt.** Backfills were allowed up to the physical limit of 80%. Three logs near their capacity still did not
replicate again, because each survivor needs 1.5 × 60% = 90%. It also takes the reserve of the other tenants' results
and of the cursors that free space, which the sink asserts at compile time.

**Why there is no fix.** The second copies exceed the survivors' `log.limit_bytes`. Making room would delete unread
results or exceed that limit. Accepting less in advance would break the documented 80% of the capacity for a stopped
consumer, which is 72% of the limit after the loss. The remedies are the node's return, another node, or the sizing rule
in `docs/replication.md`.

**Test.** `KnownIssue.NearlyFullLogsAreReplicatedAgainAfterOneOfThreeNodesFails`.
