# EC14: a new stream is refused for over 10 s after a failure

**Found by.** The simulator: seed 27035866 at `ab4c5db`.

**Cause,** from a trace of each admission update at that commit. The backup paused at 0.79 s, and the log's delay counted as an
overload. At 2.11 s a limit began at the 3 kB/s that the stalled log had admitted. The existing reset needs an unwritable log, and the
chunks were too small for that. From 2.8 s the shard was empty, so its [slow timer](fs1-idle-shard-refuses-streams.md) kept the limit from
growing. When the limit ended at 7.8 s, the same timer counted as a lack of CPU time.

**Fix.** Apart from the timer's fix, a log delay above 0.6 s that grows as fast as the time starts no limit.

**Test.** `AdmissionTest.PausedBackupLeavesNoLimitBehind`.
