# A partition with millions of entries made its role unavailable after one failure

**Found by** a model tester, as a lead: a holder was once declared down while it loaded 4.5 million entries. With 9 million unread results of one
stream, killing the sink primary showed a hang. Its successor was declared down 15 times in 50 s, and each time all 64 partitions were unavailable.

**Cause.** A new primary gave all of a partition's entries to its role in one iteration, which took about 2 s. Its heartbeats waited for that. The
controller declared it down, so it unloaded the partition, and it began again when it was back.

**Fix.** Ingress and sink read 8,192 entries per iteration, and continue across epochs. The same failure then caused no false verdict. Sending
heartbeats during the long iteration was rejected: the shard's other partitions would still stall, and their primaries would report it as slow.

**Cost.** None measured. The partition itself still waits for the whole load.

**Tests.** `BoundedStepsTest.LoadsALargePartitionInStepsAcrossEpochs`, `ClusterCopySafetyTest.NewPrimariesLoadPartitionsOfSeveralSteps`. The simulator
charges no time for the load, so only the real run showed the hang.
