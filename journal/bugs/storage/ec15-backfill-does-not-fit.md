# EC15: a backfill that does not fit waits for a consumer

**Found by** the simulator's `unread_tenant` profile. After a node loss, live data above 68% of the limit keeps one
complete copy. `status` reports it, and tenants that are being read continue from a reserve.

**Failed attempt.** Backfills were allowed up to the physical limit of 80%. Three logs near their capacity still did not
replicate again, because each survivor needs 1.5 × 60% = 90%. It also takes the reserve of the other tenants' results
and of the cursors that free space, which the sink asserts at compile time.

**Why there is no fix.** With two nodes left, each must hold all data, which is 1.5 times what each had. A log is promised 60% of its limit, and a follower
may have taken 71%, so that is 90 to 106% of the limit. The log itself needs over 10% for the compactor's segments, the segments' unused ends and the entries that free
space. Making room would delete unread results, or exceed `log.limit_bytes` by up to a quarter on a disk that was sized by it. Accepting at most 45% in advance would break
the documented 80% of the capacity for a stopped consumer, which is 48%. A higher backfill limit only moves the threshold, and the step from 68% to 77% is the reserve with which
tenants that are being read continue. The remedies are the node's return, another node, or the sizing rule
in `docs/replication.md`.

**Test.** `KnownIssue.NearlyFullLogsAreReplicatedAgainAfterOneOfThreeNodesFails`.
