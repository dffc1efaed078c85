# EC2: unread damage, then one disk loss

**Found by** the simulator. A bit flips on one holder, `status` exits 0, and the other holder loses its disk before the
scrubber arrives. A planned move could drop a third, intact copy meanwhile.

**Fixed part.** A move now verifies both remaining copies on the device before it drops the third, unless that shard
needs the space ([OP1](bug-op1-copy-dropped-on-map.md)). The scrubber no longer reads the cache
([ST2](bug-st2-scrubber-reads-cache.md)). Test: `ObsoleteCopyTest.SuppliesAnEntryWithUnreadDamageAfterAMoveAndADiskLoss`.

**Why the rest has no fix.** With two copies, these two faults destroy both. A device does not announce damage, so it
can always occur after the last read and before `status`. Faster scrubbing only shortens that time. The loss is
declared, and `cluster recover` keeps every other entry: `KnownIssue.UnscrubbedDamageAndADiskLossLoseNothing`.
