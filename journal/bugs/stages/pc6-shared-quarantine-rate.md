# PC6: one tenant used up the quarantine rate

**Found by.** A model tester.

**Symptom.** A stream with one failing chunk stalled for 33 s, while a plugin failed often on another tenant's traffic.

**Cause.** A shard had one limit on quarantines per second, and a refused stream's backoff grows.

**Fix.** Each tenant has that limit. It still keeps a broken stage from discarding whole streams at once.

**Test.** `QuarantineRateTest.FailingChunksOfAnotherTenantDelayNoQuarantine`.
