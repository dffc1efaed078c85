# PE6: zero bytes before a reordered segment became a gap

**Found by** a model tester.

**Symptom.** A segment of four zero bytes without PSH was a gap if its successor arrived after a later segment.

**Cause.** It was judged as padding as soon as the next buffered segment was not adjacent, although the hole could still be filled.

**Fix.** It waits as long as that hole does. This has no cost.

**Tests.** `Tcp.KeepsZeroBytesWhoseSuccessorIsReordered`, `DropsPaddingBeforeALostSegmentOnceThatIsAGap`.
