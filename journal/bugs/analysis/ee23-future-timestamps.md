# EE23: wrong future timestamps end every flow

**Found by.** A model's review of the tests and the journal.

**Symptom.** Two such packets at a file's start, 1,024 in a row, or 32 that span 10 s ended all open flows.

**Cause.** Such a run is taken as a real pause.

**Fix.** Partial. At a file's start, the packets now wait like any other run if one of the first two has the next bytes of an
open TCP flow.

**Why no complete fix is possible.** Take N packets that are an hour ahead. In capture A they follow a real pause, and the stream then stays
quiet; in capture B the timestamps return after them. The stage has read the same bytes in both. For A it must report the old flows as timed
out, and with bounded memory it must do so before some N. For B that report is wrong, and results cannot be withdrawn. Waiting without a
bound was tried (`flow-identity-and-time.md`): a directory's small file has no results until another comes. Deciding at a chunk's end would
make results depend on chunk boundaries.

**Mark.** The return of the timestamps does show the mistake. A packet that precedes a reported timeout counts as `capture.late_packet`.
Before, fewer than 256 such packets gave no anomaly.

**Test.** `Flow.FutureTimestampsAtTheStartOfAFileEndNoConnectionThatTheyContinue` and `PacketsBeforeAReportedTimeoutAreCounted`;
`KnownIssue.LongRunOfFutureTimestampsEndsNoFlow` shows the rest.

**Later.** [0.4.0](../../wrong-results.md) replaced this fix and its tests.
