# RD8: with 32,768 partitions on 8 MiB logs, ingress compacted without end

**Found by** a model tester, as a regression against 0.2.0.

**Symptom.** After 300 small streams, `down`, `up` and 150 more, `send` never finished, and a node wrote 100 MB/s.

**Cause.** With branches and summaries a partition record takes 110 bytes instead of 32, so those records took 43% of that log. Nothing
accounted for them.

1. Together with entries that were within their limits, they exceeded the segment count. The writers waited for a segment that no compaction
   could free.
2. A head that was full of them passed for the emptiest segment. They also lowered the mean, so segments with garbage were retained,
   and the compactor copied only partition records from then on.

**Fix.** The log may have as many more segments as the records can need beyond 1/16 of its limit. The choice of a victim counts them as live.

**Rejected.** Lowering the capacity instead: a full log of 0.2.0, or a chunk of 58% of the limit, would no longer fit. Counting the records in
`live_bytes`: a lightly used log would no longer free its head early.

**Cost.** Such a log exceeds `log.limit_bytes` by up to 3 MiB per shard. With the default of 4,096 partitions, no log does.

**Test.** `LogStoreTest.PartitionRecordsLeaveTheEntriesTheirSpace`, which fails without either part of the fix.
