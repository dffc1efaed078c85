# `cluster recover` never finished beside a copy that had only its branches

**Found by** a model developer, with simulator seed 80004036, one of 100,000 new schedules. It also fails at `832114e5`. It was not reproduced with real processes.

**Symptom.** One holder of a partition lost its disk, and the other's log was corrupt. After `cluster recover` that partition stayed `waiting` and `restoring`, and further
recoveries changed nothing.

**Cause.** The damaged copy had kept only an early header: epoch 0, no entry, and the map's branch. It tied with the empty copy, which came first and became the restorer.
`Restorer::accept_loss` gave that copy the partition's epoch, but no branch. `hide_abandoned_copies` took it for a copy that has reached the epoch of a branch that it
lacks, and replaced its position by an empty one. The two tied again, the restorer won the tie, and the controller kept waiting for a restore that had finished.

**Workaround before the fix.** Stopping the node with the damaged log removes its report, and the restorer is activated. Only a unit test shows this.

**Fix.** A restorer that has given up entries and has the partition's epoch is not hidden by a copy with epoch 0 and last index 0. The result is the same as if that copy's disk were empty.

**Rejected without a trial.** Exempting every finished restorer would also let it win against a late copy that has entries of the map's branch. Breaking the tie by branch rank would still stall
if the damaged copy's disk reports an error.

**Cost.** None known. The seed passes, and so do 5,000 schedules of `--profile recovery` from seed 81000000.

**Test.** `FinishedRestorerTest.IsActivatedBesideACopyThatHasOnlyItsBranch` fails without the fix. The suite's other two tests pass with and without it.
