# WE2: `results --stream` exited 0 without a stream's first results

**Found by** a model tester. The reader started before the stream and was paused, and the first 11 results expired meanwhile.

**Cause.** After any deletion before the read, [the first result could have any sequence](re4-false-gap.md), even if the notice had the stream's position.

**Fix.** The first result must then be at that position, or start a generation.

**Test.** `GapDetector.FirstResultMustContinueAStreamThatWasDeletedBeforeTheRead`.
