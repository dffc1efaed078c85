# SO7: an upgrade repeated events if the ingress log was half full

**Found by** a model tester, after a consumer's outage had filled the sink and half of the ingress log. 4 to 10 of 12 streams got the `error` event about deleted
results, and up to 435 events twice.

**Cause.** A log that is half full discards a checkpoint that is larger than the input which it frees. It did so with the one that ends a
[comparison](bug-po7-upgrade-with-a-full-sink.md) too. The full sink then deleted the compared results, and the next route replayed from the old checkpoint.

**Fix.** A stream that needs a comparison stores its checkpoints whatever they free, while the log is at most 110% full.

**Limit.** Beyond that the checkpoint is still discarded, because state that fills the rest would stop every open stream for good. The sink cannot keep the results either, if
new ones need their space. That is the [case without a fix](bug-op5-upgrade-with-open-streams.md), and is reported.

**Test.** `StreamProgressTest.HalfFullLogStoresTheCheckpointThatEndsAComparison`.
