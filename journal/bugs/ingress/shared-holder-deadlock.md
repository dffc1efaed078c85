# Streams of several primaries filled a shared holder, and none could finish

**Found by** a model developer, who ran `SharedHolderTest` with other seeds. With three nodes and a chunk every 300 ms, 8 of 150 stopped for good.

**Cause.** The state reserve is granted per primary, but space is per holder. A primary [backed off](../../ingress-log-space.md) while the holder's usage, less
its own tenant's bytes, reached new highs. That estimate was noisy. In the traced seed, a checkpoint that was discarded had raised it by 8% for a moment,
which concealed the next second of growth. Two more streams started, and took the space of one that lacked only its last chunk. A change of a primary shifted
the estimate too, and a stream whose chunks were further apart than the backoff was never noticed.

| Attempt | Deadlocks |
| --- | --- |
| The estimate follows each fall that ends above the previous one | 9 of 500 |
| It also follows large falls while the stream sends | 3 of 400 |
| A new backoff before each chunk that a banker's rule would refuse | 1 of 400 |
| Claims that end with their link | 1 of 400: a swap of the primary ended the largest stream's claim |
| Claims that the holder keeps for 2 s (chosen) | 0 of 600 |

**Fix.** The estimate and the random backoff are gone. A stream that grows in the reserve sends its size to its partition's holders, which report the highest such
claim to all their primaries. Above 83% of the capacity, only a stream that is at least as large may grow. A stream claims and yields only for growth beyond its previous claim,
so streams with constant state take turns as before.

Two things had depended on the backoff. Its initial delay kept a mere backlog out of the reserve, so growth still waits until the space has been short for 1 s. And a log
now fills sooner, which showed that a checkpoint was judged only by the input that it frees. It now counts the chunks' entries too, which are most of a very small chunk.

**Limit.** A stream that grows by under 1/64 of the capacity in 2 s holds no lasting claim, so several of those can still fill a log, like any [open streams](qt3-state-has-no-tenant-share.md).

**Cost.** One byte in a primary's update, and 16 in a follower's.

**Test.** `GrowingStreamsTest`, which stopped for good on 12 of 12 seeds without the fix, and
`StreamProgressTest.HalfFullLogStoresACheckpointThatFreesOnlyTheEntriesOfSmallChunks`.
