# A recovery brought back a stream that the sink had forgotten

**Found by** a model tester, in the journal.

**Symptom.** After `cluster recover` with an old ingress disk, a finished stream's results came again. If it had a
checkpoint, the sink refused its first result for good, because it expected result 0.

**Cause.** The fence refuses only old epochs, and a recovered ingress has a new one.

**Fix.** The fence entry lists the ends of the partition's last 64 released streams, which is 262,144 with the default
partitions. Every reader gets the recovery notice.

**Cost.** A fence entry has up to 1 KiB more; all of them take at most a sixteenth of a log.

**Older streams.** A disk of any age can return, so no list suffices. A stream now has the epoch of its creation, and each fence an
epoch before which every stream is in the partition or has finished. Ingress names its 32 oldest unfinished streams, and the first
that the sink lacks limits that epoch. An unknown stream from before it, and from before the recovery, has ended. Taking the age alone was rejected: a stream can be
old and not have reached the sink, and its chunks would be discarded. A recovery of the sink voids the epoch, because it can lose
any stream's entry; the readers' positions then omit the repeats.

**Tests.** `MissingResultsTest.*ThatARecoveryBringsBack*` and `*HasNotEnded`, `test_old_ingress_disks_repeat_no_finished_stream`.
