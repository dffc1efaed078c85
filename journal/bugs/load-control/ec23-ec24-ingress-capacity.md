# EC23, EC24: an overload of the ingress CPUs starves streams, and ingress has no headroom

**Found by.** A model developer, in an earlier round.

**EC23** needs about 14 Gb/s on real processes, where the fixes were not measured. The simulator showed the same symptoms at 40 Mb/s with
slowed ingress CPUs: over 400 partition moves in 15 s, and stalls of 13 to 18 s. Without any move they still took 11 s.

| Cause | Fix | Test |
| --- | --- | --- |
| Refusals made the loads fluctuate, and the balancer followed them | In an overload of the whole role, only slow shards shed load, and only underused ones attract it | `InAnOverloadPartitionsMoveOnlyToAShardWithoutAQueue` |
| New entries took all room of a saturated replication link, so a partition whose entry had to be sent from disk committed nothing for 33 s | Queued entries go first | `EntryThatIsSentFromDiskPassesTheLiveEntries` |
| A refused tap sent its later chunks too, and its next attempt waited 8 s for those discarded bytes | On a slow link it has one chunk in flight after a busy reply. The Python client is unchanged | The scenario |
| A stream's guaranteed chunk was excess traffic, which waits while replication is congested | It becomes live after 2 s | The scenario |

Eight seeds now stall for 4.4 to 9.4 s. Holding a retried chunk's bytes for the link's delay gained nothing.
The scenario is `StallTest.IngressCpuOverloadStarvesNoStream`.

**EC24 is open.** In its test the surviving ports would be 111% busy, so capacity is short, and unaffected streams keep 6 to 25%. Ports show their
capacity only while they are congested, so admission has no figure from which to keep headroom before a failure. Shorter replication queues changed nothing.
`AdmissionKnownIssue.UnaffectedStreamsKeepTheirThroughputWhenSurvivingIngressPortsAreFull` is expected to fail.
