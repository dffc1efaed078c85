# ST8: blocked reads were never detected

**Found by** a model tester. While one sink's reads blocked, `results` hung and `status` exited 0.

**Cause.** Only writes were timed.

**Fix.** If no read of the outstanding batch completes for 3 s, the shard reports a disk error. Progress counts single
reads, because a batch of thousands can take longer on a healthy disk. It counts ticks, so a paused process is no stall.

**Cost.** None.

**Test.** `CopySafetyTest.BlockedReadIsADiskErrorUntilItCompletes`.
