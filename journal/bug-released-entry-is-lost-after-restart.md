# Damage in a released entry can make a partition lost after a restart

**Found by** `RandomFaultsTest`, in 1 of 700 seeds (533). **It is open**, and no fix was attempted.

**Cause.** Both holders restart with the same entries, but only the backup has logged the commit of a release. The other wins the comparison, because
it has more live entries. Its manifest lowers the backup's committed index, and lists the released entry, which the backup then lacks. If that entry is
damaged, no copy has it, and it may have been committed. The restore applies an uncommitted release only to committed entries.

The loss is declared, and `cluster recover` gives up only that released entry. Preferring the higher committed index in a tie would cover this case,
but not a winner with a longer tail.

**Test.** `KnownIssue.DamageInAReleasedEntryAfterARestartIsNoLoss`.
