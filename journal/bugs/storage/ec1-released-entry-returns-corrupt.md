# EC1: full replication was reported while a disk was damaged

**Found by** the simulator, seed 27002492 at `ab4c5db`, and traced there with added log lines.

**Cause.** Entry 33 failed its checksum, so a partition record said that the copy had holes. The compactor copied the
entry's record to segment 17 and freed its payload in segment 7. The entry was then released, and the record of that
release left the log too. Nothing else changed in the header, so no later partition record was written. A restart would
have found entry 33 without its payload and, because of the stale flag, have taken it for corrupt instead of released.
No other copy has it, so the other holder's disk loss would have declared the partition lost.

**Fix.** Before it frees a segment, the compactor also logs each partition whose holes are gone.

**Cost.** None.

**Test.** `LogStoreTest.ReleasedCorruptEntryDoesNotReappearAsDamage`.
