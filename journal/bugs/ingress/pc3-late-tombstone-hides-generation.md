# PC3: `quarantine delete` let a generation be used twice

**Found by.** A model tester.

**Symptom.** A name's generations were 1, 0 and 1 again, so 58 line keys each named two lines.

**Cause.** Generation 0 got its tombstone only at the deletion. The index prefers a live tombstone to an expired one, and the floor covers
an expired one only once its block is released. In between, nothing showed generation 1.

**Fix.** The table remembers a generation that the index passes over, until the floor covers it.

**Rejected.** Raising the floor at once: a summary that is loaded later replaces the floors.

**Test.** `TombstoneTableTest.LateTombstoneOfAnEarlierGenerationHidesNoLaterOne`.
