# A recovery brought back a stream that the sink had forgotten

**Found by** a model tester, in the journal.

**Symptom.** After `cluster recover` with an old ingress disk, a finished stream's results came again. If it had a
checkpoint, the sink refused its first result for good, because it expected result 0.

**Cause.** The fence refuses only old epochs, and a recovered ingress has a new one.

**Fix.** The fence entry lists the ends of the partition's last 64 released streams, which is 262,144 with the default
partitions. An older stream continues at its checkpoint, and every reader gets the recovery notice.

**Cost.** A fence entry has up to 1 KiB more; all of them take at most a sixteenth of a log.

**Open.** An older stream repeats its results after the checkpoint. A disk of any age can return, so no bounded list suffices.

**Tests.** `MissingResultsTest.*ThatARecoveryBringsBack*`; `SinkKnownIssue.StreamThatARecoveryBringsBackAfterManyLaterOnesHasEnded`
is expected to fail.
