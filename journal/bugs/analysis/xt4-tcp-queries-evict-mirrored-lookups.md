# XT4: DNS queries over TCP evicted the origins of mirrored lookups

**Found by** a model tester. A regression of [WE3](we3-mirrored-answer-over-tcp.md)'s fix.

**Symptom.** If a few thousand queries over TCP came between a mirrored query and its answer, the answer had the copy's `flow_id` and VLAN.
The report also named repeated events. This eviction causes none, because copies are found in other tables; [crossed flows](xt6-crossed-flows-of-a-mirror.md) did.

**Cause.** Each query over TCP, mirrored or not, took an entry of the table of origins, which evicts the oldest.

**Fix.** Those entries are dated 30 s back, so they are evicted first, and the table holds 8,192. The limit is enforced before an insertion,
so that a query's entry is there for a copy that directly follows it. Eviction compares times across the wraparound, which an entry that is dated back can precede.
The snapshot's format is unchanged.

**Cost.** Up to 240 KiB more state per stream; the filter's bound is now 1,008 KiB. Above 6,144 mirrored lookups in 31 s, each
eviction, one in 2,048 insertions, takes all entries of queries over TCP. An answer has the copy's flow if that happens between its query and the copy.

**Tests.** `DecodeStage.ManyQueriesOverTcpMoveNoMirroredAnswerToAnotherFlow` and `ExpiringTable.EvictsTheOldestEntriesAcrossTheWraparound` fail without
the fix. `DecodeStage.ManyMirroredLookupsOverTcpKeepTheFlowsOfTheirQueries` guards WE3's fix in a full table.
