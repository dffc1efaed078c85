# UL2: after a restore, ingress accepted a chunk that could get no result

**Found by** a model tester, as a regression of [UC3's fix](../ingress/uc3-restart-loads-idle-streams.md). The stream had ended in the sink's later snapshot, and the sink had forgotten it
before its tap returned. `status` reported the loss, but only `stream abort` ended it, which discarded the new chunk.

**Cause.** Any answer of the sink ended the wait for its position, also one that was behind the stream's checkpoint.

**Fix.** The stream then keeps getting busy replies until it is aborted, so its input stays with the tap.

**UL3.** Because the comparison waits for the next input, a file's `send` can be the one that meets the abort. It exits with 11 and names the cause, as at any abort, and its rerun sends the rest. The
manual had said that `send` continues, and now says this. The code is unchanged, and it is no known issue, because it breaks no promise: the snapshot has lost accepted
chunks, `send` is documented to exit with 11 for lost data, and only live input is promised to continue by itself. Nothing is lost unreported, and the rerun repeats nothing.

**Test.** `IngressRestartTest.StreamWhoseCheckpointIsAheadOfTheSinkAcceptsNoChunk`.
