# SO7: an upgrade repeated events if the ingress log was half full

**Found by** a model tester, after a consumer's outage had filled the sink and half of the ingress log. 4 to 10 of 12 streams got the `error` event about deleted
results, and up to 435 events twice.

**Cause.** A log that is half full discards a checkpoint that is larger than the input which it frees. It did so with the one that ends a
[comparison](po7-upgrade-with-a-full-sink.md) too. The full sink then deleted the compared results, and the next route replayed from the old checkpoint.

**Fix.** A stream that needs a comparison stores its checkpoints whatever they free, while the log is at most 110% full.

**Limit.** Beyond that the checkpoint is still discarded, because state that fills the rest would stop every open stream for good. The sink cannot keep the results either, if
new ones need their space. That is the [case without a fix](op5-upgrade-with-open-streams.md), and is reported.

**Failed attempts.** In a simulation, 14 open streams with 600 kB of state each needed a comparison in an 8 MiB log, and then got another small chunk.

| Rule | Checkpoints stored | Log use | Streams with a new result after 400 s |
| --- | --- | --- | --- |
| Store up to 110% (kept) | 8 | 99% | 14 |
| Store whatever fits | 10 | 123% | 0 |
| Hold a stream's new chunks until its checkpoint is stored | 8 | 99% | 8 |

The second only moves the limit, and stops every stream. The third is exact, but the other six wait for as long as the first eight stay open, which live streams do for good.
Storing only the differences that the comparison has found would be smaller in most cases, but they are as large as the results in the worst one.

**Test.** `StreamProgressTest.HalfFullLogStoresTheCheckpointThatEndsAComparison`.
