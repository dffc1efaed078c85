# RD5: resets after complete HTTP/2 responses filled decode's state

**Found by** a model tester, as a regression of RB1.

**Symptom.** A third of 240,000 requests had no event.

**Cause.** A server's reset waited as an empty response, also if its request was already paired.

**Fix.** It counts only for a request that waits. A reset that precedes its lagging request is ignored.

**Test.** `Http2.ResetsAfterCompleteResponsesDoNotFillTheBuffer`.
