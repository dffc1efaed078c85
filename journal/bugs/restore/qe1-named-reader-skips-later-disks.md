# QE1: a named C++ consumer still skipped the unread results of later disks

**Found by.** A model tester, as a hole in the fix of [PO1](po1-return-to-later-disks.md).

**Cause.** A reader that honors committed cursors recorded no skipped range before its first result of a partition, because an earlier
process may have read that range. But a reader nearly always restarts across a restore.

**Fix.** Every reader records it. The sink rereads only from the consumer's committed cursor.

**Cost.** If a restore or a recovery takes commits back, a running reader without stored cursors can get results that an earlier process had
committed. A restarted one always could.

**Test.** `NamedReaderRecordsTheIndexesBeforeItsFirstResult`.
