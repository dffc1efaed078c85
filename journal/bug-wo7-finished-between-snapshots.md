# WO7: streams that finished between the sinks' and ingress's snapshots were cut off silently (partly open)

**Found by** a model tester. After the restore, 541 to 713 of 1,100 queries were missing, every command exited 0, a rerun sent nothing, and `results --wait-streams` never returned.

**Cause.** Only open streams are [compared](bug-so3-sink-ahead-of-ingress.md) with the sink. The sink asked about streams without an end only after a recovery of ingress, and accepted a tombstone as their end.

**Fix.** A sink partition that has started from its disks asks once about its streams that have neither a route nor an end. Ingress finishes a stream only after its last result, so one that it calls finished
has lost results, and gets a last result with an `error` event. That also ends a stream that an earlier snapshot of ingress lacks.

A released entry can reappear after a plain restart, and would give a complete stream a second end. So a stream whose route is not newer than the partition's fence is left out. That misses one if the sink has forgotten another stream since its route, or its ingress primary, began.

**Open.** Nothing reports a stream that began after the sink's snapshot, and the tombstones of both kinds still answer reruns. The manual now says to take the snapshots of ingress first, which avoids both.

**Not attempted.** Each tombstone could hold the sink's index of its last result, and ingress could void those that the sink has skipped. That changes the routes' progress messages and both tombstone formats,
and needs a comparison of every partition before a rerun is answered.

**Cost.** One query per sink partition with open streams, each time that a shard acquires it after the cluster's first restart.

**Tests.** `test_stream_whose_end_no_snapshot_can_give_gets_an_error` fails without the fix. `test_stream_between_the_snapshots_is_sent_again_or_reported` is expected to fail.
