# The libraries missed results of later disks after four restores

**Found by** a model tester, as a lead: after many restores, both libraries lacked 6 results that `export` had.

**Cause.** Each start of a partition from its disks takes a [skipped range](po1-return-to-later-disks.md), and the libraries' cursors held 4, a destination 8. A return to disks
whose range was dropped took their unread results for read ones.

**Fix.** Every reader keeps 64, and the cursors hold them all.

**Why the rest has no fix.** A reader cannot tell an ordinary restart from the restore of a backup that it had not read beyond, so any start may have left unread results on other disks. After k starts
it must tell k arbitrary intervals of unread indexes from the read ones between them, which no bounded state can. Without a limit, a cluster that is stopped every night would add 16 bytes per day and partition
to each commit. Merging the oldest ranges instead makes read indexes unread. A new consumer name, or any restore, would then exit 11 for deleted results that the destination has,
after 64 plain restarts. The omission needs a return to disks that were given up 64 starts ago, and comes with the notice of a restore.

**Cost.** Up to 1 KiB per partition, which is 171 entries of a library's cursors. No format changes.

**Tests.** `test_return_to_later_disks_delivers_their_unread_results[restore-5]` and `CursorMap.HoldsTheSkippedRangesOfManyStarts` fail without the fix. `RestoreProperty` no longer
limits its starts to 7. `ResultOfDisksFromBeforeManyStartsIsUnread` is expected to fail.
