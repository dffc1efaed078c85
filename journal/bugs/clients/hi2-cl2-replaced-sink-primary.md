# HI2, CL2: a read ends at a replaced sink primary

**Found by.** A model tester.

**Symptom.** `results` and `export --once` exited 0 without committed results, while a sink was cut off from the nodes but
not from the clients.

**Cause.** The shard reported PartitionsCaughtUp from its own committed index.

**Fix.** A read barrier: each follower returns an EpochCheck that was sent after the request, if its map still has that
epoch. A follower that the map lists as down cannot answer, so a leader's answer to a later heartbeat stands for it;
otherwise a cluster of two sinks could not be read with one down. An empty log entry as the barrier was rejected: it would
fail in a full log and let any reader cause writes. It costs one round trip per ReadPartitions. With neither a backup nor a
leader, a read gets the stored results and then waits.

**Test.** `LeadershipProofTest`, `MissingResultsTest.IsolatedPrimaryNeitherEndsAReadNorKeepsAFollowingReader`.
