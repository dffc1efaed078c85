# Damage in a released entry made a partition lost after a restart

**Found by** `RandomFaultsTest`, in 1 of 700 seeds (533).

**Cause.** Both holders restart with the same entries, but only the backup has logged the commit of a release. The other wins the comparison, because
it has more live entries. Its manifest lowers the backup's committed index, and lists the released entry, which the backup then lacks. If that entry is
damaged, no copy has it, and it may have been committed. The restore applied an uncommitted release only to entries below the committed index.

**Fix.** It also drops a corrupt entry of the tail, if another copy may have acknowledged it and the tail releases it, together with every other
corrupt entry before that release. That part of the tail commits before the role reads anything. An entry that no other copy has acknowledged
still ends the tail, so that no backup gets a later entry without it.

**Rejected.** Letting a restarted backup keep its higher committed index changes every restart, and the backup would then no longer fetch what a fault
of its own has removed. Preferring that index in a tie does not cover a winner with a longer tail. The fix runs only where the partition would be lost.

**Tests.** `ReleasedEntryTest`, `DamagedTailTest`.
