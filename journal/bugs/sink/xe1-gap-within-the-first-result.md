# XE1: `results --stream` exited 0 without the first pieces of its first result

**Found by** a model tester, in part as a regression of [WE2's fix](we2-gap-before-the-first-result.md). A paused reader printed 4,396 of 10,631 lines.

**Cause.** A first result at the position of a deletion notice was accepted with any piece index.

**Fix.** It must be piece 0.

**Cost.** A notice has no piece index. A reader that starts after a result's first pieces were deleted, and gets another notice before the next piece,
exits 11 although that deletion may have been of other streams. It does lack that result's first lines.

**Test.** `GapDetector.FirstResultAfterADeletionMustHaveItsFirstPiece`.
