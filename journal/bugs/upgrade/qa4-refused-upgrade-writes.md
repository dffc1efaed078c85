# QA4: a refused upgrade wrote segments that the previous release could not read

**Found by** a model tester, as a regression of the [refusal](op5-upgrade-with-open-streams.md). With logs that had wrapped, neither release
then ran the cluster.

**Cause.** The refusal assumed that a node writes nothing before a map lists it. The compactor starts when the log opens, and so do the repairs of
damage. The archives' logs were too short to compact.

**Fix.** A log without an identity queues its records until the node is listed. That one check before the write covers every writer.

**Cost.** None.

**Test.** `LogIdentityTest.LogOfAnEarlierReleaseIsUnchangedUntilItGetsItsIdentity`.
