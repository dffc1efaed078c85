# RD4: the C++ `Consumer` committed a loss notice for its caller

**Found by** a model tester, as a regression of [QE7](../restore/qe7-restored-sink-is-never-released.md).

**Symptom.** A reader that ended before it took the notice never got it again.

**Cause.** The library committed the cursor of every recovery's notice.

**Fix.** It does so only in place of a caller's cursor that the sink lacks. A reader that ends just then, and restarts at its committed
cursors, has had that notice only on stderr.

**Test.** `test_library_consumer_that_has_not_committed_gets_a_loss_notice_again`.
