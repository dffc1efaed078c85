# ST15: one damaged inode kept a node from starting

**Found by** a model tester: exit status 1, "Structure needs cleaning".

**Cause.** Any failure to open a file ended the start.

**Fix.** A file that fails with EUCLEAN, EBADMSG or EIO is listed as unreadable, and recovery excludes it
([ST4](st4-read-error-at-start.md)). It cannot be unlinked, so the labels keep excluding it: later starts do not
count the loss again, and its number is not reused. EACCES and EMFILE still end the start, because the data is intact.

**Cost.** None.

**Test.** `FileDiskTest.DamagedInodeIsAnUnreadableFileButMissingPermissionIsAnError`.
