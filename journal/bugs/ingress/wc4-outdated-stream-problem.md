# WC4: an idle stream kept the problem of an old reroute

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** In a healthy cluster, `stream list` showed "the link to node decode-0 was lost" instead of "no tap is connected".

**Cause.** Only a new result cleared a route's problem, and a stream without input gets none.

**Fix.** The list omits the problem of a stream that has no pending chunk, and either a working route or no need for one. A failing stage or snapshot stays listed.

**Test.** `StreamProgressTest.StreamWithoutAPendingChunkHasNoProblemAfterItsReroute`.
