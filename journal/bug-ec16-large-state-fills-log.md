# EC16: large stream state can stop a full ingress log (open)

**Found by.** A model developer, before 0.2.0.

**Cause.** A checkpoint must be kept until the next is committed, and only more input ends a stream. A stage does not declare how large
its state will grow, so admission cannot reserve it. State that does not fit twice into the log therefore cannot finish without losing
data; a larger `log.limit_bytes` or `stream abort` ends the wait.

**Attempts.** None for 0.3.0. [Earlier](ingress-log-space.md), a banker's rule on measured sizes left 34 of 48 schedules stuck. Below a quarter
of the capacity, the [claims](bug-shared-holder-deadlock.md) that replaced the randomized backoff have no proof either; 60 of 60 `large_checkpoints` schedules pass.

**Test.** `KnownIssue.StreamWhoseStateTakesMostOfTheLogFinishes`, expected to fail.
