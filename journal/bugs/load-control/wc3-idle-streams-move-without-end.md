# WC3: idle streams moved between two stage shards without end

**Found by** a model tester, as a regression of the [shedding of idle streams](../ingress/uc3-restart-loads-idle-streams.md).

**Symptom.** Near twice `worker.state_limit_bytes`, two nodes each requested about 100 moves per second of streams without input.

**Cause.** A shard sheds idle routes down to 7/8 of its limit. Unless all shards were full, ingress opened each a new route at once. That took
the other shard above its limit, when the first had room again.

**Fix.** A stream that is shed for its state gets a new route only when it has a chunk, as after a failure.

**Cost.** Its next chunk waits for the restore of its checkpoint.

**Test.** `StateLimitTest.IdleStreamsDoNotMoveBetweenShardsWithoutEnd`.
