# SE7: a retransmission just after its acknowledgment left a false gap

**Found by** a model tester, with real packet loss and a lagging direction.

**Symptom.** A complete capture had `gap_bytes` and lacked an event, if the network took over 1 s to repair a loss.

**Cause.** The wait for a reordered segment began with the data behind the hole, so it was over when the acknowledgment came.

**Fix.** It also lasts 1 s from the acknowledgment. The buffer has one such time, for its first hole; a time for each hole would cost a
walk over the segments at each acknowledgment.

**Changed tests.** `Tcp.WaitsOneSecondForAcknowledgedBytes` and `DropsPaddingBeforeALostSegmentOnceThatIsAGap` expected this very gap. They now
let the time pass after the acknowledgment, and expect the same results.

**Test.** `Tcp.RetransmissionsJustAfterTheirAcknowledgmentFillOldHoles`.
