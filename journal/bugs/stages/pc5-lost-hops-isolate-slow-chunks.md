# PC5: two stage failures in turn stalled healthy streams for 49 s

**Found by.** A model tester.

**Symptom.** Streams whose chunks take a minute to arrive were isolated, and held the child processes that others waited for.

**Cause.** Such a stream loses two hops without a result between them. Its route kept its child until the chunk had arrived.

**Fix.** That of [PC4](pc4-isolation-stalls-streams.md): an isolated route takes a child only for accepted chunks.

**Test.** `LostPluginHopTest.ChunkThatIsStillArrivingHoldsNoChildProcess`.
