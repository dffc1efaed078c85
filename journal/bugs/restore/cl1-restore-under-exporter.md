# CL1: a restore under a running exporter leaves a gap

**Found by.** A model tester.

**Symptom.** After `pg_restore --clean`, 20 of 60 queries stayed missing.

**Cause.** Each commit overwrote the cursors without comparing them, and the dump had the same epoch.

**Fix.** Each commit compares the sum of its job's stored cursors, which only increase, and an idle job does so every 5 s.
The epoch is random. A directory compares its state file, and the inode and size of its open batch. A mismatch exits 1, and
the next run fills the gap. It costs one indexed sum per commit.

**Test.** `test_exporter_exits_after_a_restore_and_its_next_run_fills_the_gap`,
`DirectoryTargetTest.CommitFailsAfterARestore*`.
