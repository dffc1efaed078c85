# EE23: wrong future timestamps end every flow

**Found by.** A model's review of the tests and the journal.

**Symptom.** Two such packets at a file's start, 1,024 in a row, or 32 that span 10 s ended all open flows.

**Cause.** Such a run is taken as a real pause.

**Fix.** Partial. At a file's start, the packets now wait like any other run if one of the first two has the next bytes of an
open TCP flow.

**Why no complete fix is possible.** Until the timestamps return, the input equals that of a real pause, after which flows
must time out and the packets must get their results. Results cannot be withdrawn, so for any bound on the wait, a longer run
is misjudged. Without a bound, memory is unbounded, and a directory's small file has no results until another comes; that was
tried (`flow-identity-and-time.md`). Deciding at a chunk's end would make results depend on chunk boundaries.

**Test.** `Flow.FutureTimestampsAtTheStartOfAFileEndNoConnectionThatTheyContinue`;
`KnownIssue.LongRunOfFutureTimestampsEndsNoFlow` shows the rest.
