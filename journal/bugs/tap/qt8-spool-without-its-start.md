# QT8: a spool without its `progress` file and first segment hid its loss

**Found by** a model tester: 1,405 packets were missing, one was counted, and `send` exited 0.

**Cause.** Without `progress`, the first remaining fragment counts as the next to send.

**Fix.** If no generation ends in such a spool, `send` names the most that can be missing, and exits 1. An exact count is impossible: the cluster has
no packet count, and its generation may have expired.

**Test.** `test_spool_without_its_progress_and_first_segment_fails_the_run`.
