# A small log with many partitions compacted forever, and a restart took minutes

**Found by** a model that checked the cost of [branches](../restore/rz3-abandoned-branch.md). With 32,768 partitions on 8 MiB logs, each idle node wrote
20 MB/s, and `up` gave up after 120 s. 0.2.0 restarted in 4 s. The build before the branches failed too.

**Cause.** A log of over 8 segments frees a head that has next to no live bytes. Partition records do not count as live, but are written again.
With [summaries](ec5-lost-records-on-both-copies.md), those records alone exceeded 8 segments. A copy reports its position only while its
record is durable, so few did at a time.

**Fix.** The 8 segments are in addition to what the partition records can take. That restart takes 3 to 5 s.

**Cost.** Such a log keeps more files.

**Test.** `LogStoreTest.IdleLogWithManySegmentsOfPartitionRecordsIsNotCompactedForever`, which did not end before.
