# ST2: the scrubber verified the page cache

**Found by** a model tester. After a restart, three passes missed a bit flipped on the device, and one disk loss then
lost the partition.

**Cause.** `POSIX_FADV_DONTNEED` keeps each folio that extends beyond the range, and the scan at start had cached the
whole log.

**Fix.** The scrubber and `CopyVerifier` read with `O_DIRECT` through an aligned buffer. On a file system without it,
the whole file's cache is dropped first.

**Cost.** One `open` and one copy per verifying read.

**Test.** `FileDiskTest.UnalignedReadBypassesCachedPages` counts the blocks that the process reads from the device.
