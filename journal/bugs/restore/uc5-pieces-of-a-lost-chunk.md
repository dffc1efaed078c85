# UC5: after a restore, pieces of an abandoned result replaced the start of a new one

**Found by** a model tester, as a hole in the fix of [SO3](so3-sink-ahead-of-ingress.md). A chunk that was accepted after a restore or a recovery got none of its events, and nothing reported it.

**Cause.** The sink had as many whole results as ingress had chunks, and pieces of the next. Ingress compared only the whole ones, so the sink took the next chunk's result for a replay and skipped the stored length.

**Fix.** A stored piece proves that its chunk had been accepted. So it counts as the sink being ahead, and the stream ends with an `error` event.

**Test.** `StreamProgressTest.StreamIsAbortedIfTheSinkHasPiecesOfAChunkThatIngressHasLost`.
