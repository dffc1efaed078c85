# ST9: writes to deleted files were acknowledged

**Found by** a model tester. A cleanup deleted the files of two running sinks, `status` exited 0, and a crash lost 22
partitions.

**Cause.** Reads and writes used descriptors that stay open.

**Fix.** After every write and before every verifying read, the disk compares the path's inode with the descriptor's. A
link count would miss a moved or replaced directory. A mismatch fails the operation, which is a disk error. A write at
offset 0 creates a deleted file again, so a deleted free file costs nothing. The saved map uses the same disk code.

**Cost.** A `stat` and an `fstat` per batch. A node whose open segment was deleted under a write needs a restart.

**Tests.** `FileDiskTest.UnlinkedFileFailsUntilItIsWrittenFromItsStart`, `.WriteFailsIfACopyHasReplacedTheDirectory`.
