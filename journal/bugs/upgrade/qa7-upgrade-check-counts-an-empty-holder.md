# QA7: a holder with a new disk satisfied the upgrade check

**Found by** a model tester. One sink had a new disk and the other started late. An inexact upgrade was not refused, and its streams got `error` events.

**Cause.** Any holder's answer ended the wait for a partition, although an empty one knows no deleted result.

**Fix.** Only a holder that was complete and has a saved map stands for the others.

**Cost.** Such an upgrade waits for the other holder, or for `cluster recover`.

**Test.** `test_holder_with_a_new_disk_does_not_end_the_wait_for_the_other`.
