# ST5: a disk that failed every read counted as a copy

**Found by** a model tester. `status` exited 0 while all reads of one sink returned EIO, and one other disk loss cost 44
to 66 of 220 results.

**Cause.** A read error was a checksum failure. The entry was backfilled to the same disk and reported as complete. A
transient error also discarded an intact payload, even of the last copy.

**Fix.** Each read has its error, which is a `disk_error` for 30 s. A failed read is retried beside a test read of the
log's newest bytes, and counts as damage only if it fails five times while those are readable. A plain retry limit would
discard the whole log during a long outage; no limit would hang a recovery on one bad sector. Damage that recurs in data
written after a repair is a disk error too. The test reads continue while they fail, so the probe needs no read of its
own.

**Cost.** One bad sector takes a node's partitions away for at least 30 s.

**Tests.** `ReadErrorTest.OutageIsReportedThroughoutAndDiscardsNoPayload`, `.BadSector*`,
`.DiskFailsIfDamageRecursInNewData`.
