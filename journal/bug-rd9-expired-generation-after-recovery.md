# RD9: after a recovery, a directory whose generation had expired reports a false loss (open)

**Found by** a model tester, as a regression of QT7.

**Symptom.** Each run without a new file exits 11, and its advice would repeat everything.

**Cause.** A run that sees the generation expired keeps its `last-*` file, and a later recovery makes the absence look like a loss.

**Fix.** None yet. Removing the file in that run would narrow it.

**Test.** None yet.
