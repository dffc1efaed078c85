# PC4: a killed plugin node stalled streams for over 30 s

**Found by** a model tester, as a regression of [SP11](sp11-exit-without-handlers.md).

**Symptom.** After one `kill -9`, healthy streams waited for a child process until the slow chunks of other streams had arrived.

**Cause.** Each ingress shard isolated up to 32 streams, so three exceeded a stage shard's 64 child processes. A route gives its child up
only between chunks, and a chunk can take its tap any time.

**Fix.** The ingress primaries divide 32 streams per shard of the stage among them. An isolated route sends only accepted chunks, and one
that has given its child up opens again only for such a chunk.

**Cost.** An isolated stream's chunks are not pushed eagerly.

**Test.** `LostPluginHopTest`.
