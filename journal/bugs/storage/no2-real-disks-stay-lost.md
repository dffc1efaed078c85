# NO2: partitions stayed lost after their real disks returned

**Found by** a model tester. Two sinks started before their volumes were mounted. After a restart on the real disks, 21
of 64 partitions still needed `cluster recover`.

**Cause.** A holder that had once reported a wiped log counted as erased, whatever it reported later.

**Fix.** With a usable copy it counts as restarted, like any disk that may be old.

**Cost.** Two wiped nodes that return with backups are two old disks ([EC3](ec3-old-disks.md)).

**Test.** `CopySafetyTest.LostPartitionContinuesWhenItsHoldersReturnWithTheirRealDisks`.
