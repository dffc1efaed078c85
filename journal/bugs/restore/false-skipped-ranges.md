# A filtered reader displaced its skipped ranges with false ones

**Found by** a model reviewer, in the code of [PO1](po1-return-to-later-disks.md).

**Symptom.** With 3,000,000 other entries between its results, a reader had 8 ranges, none of which was the first start's. A return to later disks would then skip their unread results.

**Cause.** A reader took every distance of over 500,000 indexes for a start from disks. For a reader of one tenant or stream, the others' entries make such distances.

**Fix.** The entry and the header of a stream's first result on a primary have the index of the partition's last start. Every filter passes such a result, or its deletion, before the later ones. A range is recorded only if it includes that index, or precedes a recovery's notice.

That missed a reader that starts at its consumer's committed cursor, which undid a part of [QE1](qe1-named-reader-skips-later-disks.md) until a review of the change found it. Its first result now
always ends a range.

**Rejected.** The map's start index alone is wrong for a backlog from before the last start. Dropping the smallest range drops a short run that was restored by mistake, which is the
usual case. A log entry per start takes 256 bytes in every partition.

**Cost.** 8 bytes for those results. The creation of a partition is no such start, so it takes no range any more.

**Side effect.** The first version added 8 bytes to every result. That alone made `MovesForSuccessiveElephantsDoNotRaiseTheTolerance` (1.109 for a limit of 1.1) and
`NoticesOfAnIdleProducerMoveNoStreamToTheSlowOneOfTwoNodes` (76% for 80%; in another version, a stall of 4.3 s for 3.5) fail. They pass again because their clusters never restart, and so send the same bytes as
before. Load control meets those limits only narrowly.

**Tests.** `OtherEntriesBetweenResultsDisplaceNoSkippedRange`, its namesake for Python, and `ReaderThatStartsAtItsCommittedCursorRecordsTheIndexesBeforeIt`.
