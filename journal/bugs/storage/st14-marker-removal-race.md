# ST14: clearing the loss marker closed the writer's descriptor

**Found by** a model tester. A node without io_uring that rejoined empty logged "Bad file descriptor".

**Cause.** `remove_file` is for start-up. It closed the direct descriptor while the writer thread used it, and blocked
the shard in `fsync`.

**Fix.** `Disk::start_removal` closes only that file, on a thread of its own.

**Cost.** One idle thread per shard that has removed a file.

**Test.** `FileDiskTest.RemovalsDoNotDisturbTheWriterThread`.
