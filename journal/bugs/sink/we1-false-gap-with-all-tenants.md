# WE1: `results --all-tenants --stream` reported a false gap at a failover

**Found by** a model tester, as a regression of [UE4's fix](sc3-deletion-of-a-followed-stream.md).

**Symptom.** It exited 11 after a sink was killed, although it had printed every result.

**Cause.** Such a reader gets deletion notices of all partitions and tenants. A partition that never had the stream describes it as forgotten, and the reader
compared that with its position in another partition. It also kept one previous result for all tenants, so another tenant's result was no successor, or hid a real gap.

**Fix.** All of the detector's state is per partition and tenant.

**Tests.** `GapDetector.DeletionInAnotherPartitionSaysNothingAboutAFollowedStream`, `FollowedStreamsOfTwoTenantsAreCheckedSeparately`.
