# PE7: spool damage on both sides of a segment boundary made `send` spin

**Found by** a model tester, with two flipped bits, and with two segments that had lost their tails.

**Cause.** After a damaged fragment, the search began again at the read position. That was in the previous segment, so the next
segment's reader was created again, and found the same fragment.

**Fix.** The search continues in the damaged fragment's segment.

**Test.** `SpoolTest.DamageOnBothSidesOfASegmentBoundaryLosesTwoFragments`.
