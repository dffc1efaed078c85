# Discarded checkpoints keep an ingress log full although the state would fit

**Found by** a model developer, with simulator seed 80045764, one of 100,000 new schedules. It was not reproduced with real processes.

**Symptom.** 29 streams of one tenant got "the ingress log is full" for good, with no fault left and an empty sink. `limited_tenants` blamed their state, but their checkpoints of
150,148 bytes would have taken about 90% of the capacity. Nothing was lost.

**Cause.** In a log that is half full, `IngressRoute::is_worth_storing` discards a checkpoint that grows by more than half of the input that it frees. 11 streams therefore kept their first chunk
of 273,336 bytes, which held the log at 114.9%. One more chunk would exceed the 120% at which the reserve's user stops, and only more input makes such a checkpoint worth storing.
It is a variant of [PC2](pc2-state-of-one-tenant-fills-log.md) with less state. The rule is also in 0.2.0; the seed was not run there.

**Failed attempt.** Storing every checkpoint that is no larger than what it frees. The seed and the test's streams then finish, and 1,000 `large_checkpoints` schedules pass, in 7% more
virtual time. But `GrowingStreamsTest.DoNotShareTheLastSpaceOfAHolder/1` fails, so it was undone. That failure was not traced.

**Fix.** A first chunk now needs a log below its capacity, which leaves the reserve's user the space for a second. The expected failure that remained could never pass: its input took
220 s, and its timeout was 120 s. With enough time it passes, as do 30 other loads with chunks of 60 to 190% of the state.

**Rejected.** Storing such a checkpoint above the capacity. Of 27 loads with growing state, 9 then never finished, against none. With a saving of at least 10% required, 1 did not.

**Test.** `ConstantStateTest`.
