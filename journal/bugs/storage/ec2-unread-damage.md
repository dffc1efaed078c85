# EC2: unread damage, then one disk loss

**Found by** the simulator. A bit flips on one holder, `status` exits 0, and the other holder loses its disk before the
scrubber arrives. A planned move could drop a third, intact copy meanwhile.

**Fixed part.** A move now verifies both remaining copies on the device before it drops the third, unless that shard
needs the space ([OP1](op1-copy-dropped-on-map.md)). The scrubber no longer reads the cache
([ST2](st2-scrubber-reads-cache.md)). Test: `ObsoleteCopyTest.SuppliesAnEntryWithUnreadDamageAfterAMoveAndADiskLoss`.

**Why the rest has no fix.** After the two faults no device has the entry's bytes, so no program can return them. It could only act earlier. But
a run in which the bit flips just after the last read of it, and one in which it never flips, are the same for every process until the next read.
So both must report the same health, and do the same, and the other disk can fail within that time, however short. Only a third copy would
cover it. The time is at most 20 s plus 4 minutes per GiB of a shard's log.

The loss cannot be missed: the survivor reads every live payload for the new backup. If it restarts first, damage in its last batch passes for
a torn write, but the leader now [knows the committed index](ec3-old-disks.md). The loss is
declared, and `cluster recover` keeps every other entry: `CopySafetyTest.UnreadDamageAndADiskLossAreDeclaredAndCostOnlyThatEntry`,
`test_recover_keeps_the_intact_results_and_reports_the_loss`. `KnownIssue.UnscrubbedDamageAndADiskLossLoseNothing` is expected to fail.
