# UT6: spool damage counted accepted packets as dropped

**Found by** a model tester.

**Symptom.** 55 packets were counted as dropped, of which 50 were delivered. The tap had been killed before their acknowledgment, and two adjacent reads were damaged.

**Cause.** Adjacent damaged fragments formed one gap, and the accepted position was inside it.

**Fix.** Each damaged fragment with an intact header is a gap of its own, so the comparison finds that position.

**Test.** `SpoolTest.AdjacentDamagedFragmentsAreSeparateGaps`.

The tester also noted that an empty file fails each run without `--follow`, as in 0.2.0. It is no capture, so that stays; the manual now says so.
