# WO7: streams that finished between the sinks' and ingress's snapshots were cut off silently (partly open)

**Found by** a model tester. After the restore, 541 to 713 of 1,100 queries were missing, every command exited 0, a rerun sent nothing, and `results --wait-streams` never returned.

**Cause.** Only open streams are [compared](so3-sink-ahead-of-ingress.md) with the sink. The sink asked about streams without an end only after a recovery of ingress, and accepted a tombstone as their end.

**Fix.** A sink partition that has started from its disks asks once about its streams that have neither a route nor an end. Ingress finishes a stream only after its last result, so one that it calls finished
has lost results, and gets a last result with an `error` event. That also ends a stream that an earlier snapshot of ingress lacks.

A released entry can reappear after a plain restart, and would give a complete stream a second end. So a stream whose route is not newer than the partition's fence is left out. [XO1](xo1-fence-hides-a-lost-end.md) narrows that, and [XO3](xo3-false-error-after-a-whole-stream.md) spares the readers that have the end.

**Open.** Nothing reports a stream that began after the sink's snapshot, and the tombstones of both kinds still answer reruns. The manual now says to take the snapshots of ingress first, which avoids both.

**Failed attempt.** It used only what is stored, in about 50 lines. After a start from disks, the sink asked ingress for the partition's latest finished streams in the order of their finish times. Each one after the latest
that the sink has, or lists in its fence as released, got a last result with an `error` event. The stream of the expected-to-fail test got its error, and plain restarts after 20 and 150 streams gave none.
But with 191 streams of one partition that the sink released together, a plain restart gave a complete stream a false `error` and a second end in 2 of 3 runs: the fence lists only the last 64, in the order of release, not of finishing.
The fences of 0.2.0 list none, so by reading, an upgrade would do that to every forgotten stream. A false loss after a plain restart is worse than this bug, so it was not landed. Reruns would still have sent nothing.

Comparing times instead has no bound either: ingress dates a tombstone when it appends it, which an outage can put any time after the sink's last result.

**Why no fix without a new format or message exists.** The restored sink has no trace of such a stream, and ingress has only its tombstone. The existing query names the streams by the sink's identifiers, and its answer adds only unfinished ones, so
the name that an `error` event needs cannot reach the sink. Ingress could send it by opening a route for the tombstone. But the sink tells a forgotten stream from one that it never had only by the route's creation epoch, which
the tombstone does not store. Without it, every stream beyond the fence's last 64 would get a false `error`, as in the attempt.

**Not attempted.** Each tombstone could hold the sink's index of its last result, and ingress could void those that the sink has skipped. That changes the routes' progress messages and both tombstone formats,
and needs a comparison of every partition before a rerun is answered.

**Cost.** One query per sink partition with open streams, each time that a shard acquires it after the cluster's first restart.

**Tests.** `test_stream_whose_end_no_snapshot_can_give_gets_an_error` fails without the fix. `test_stream_between_the_snapshots_is_sent_again_or_reported` is expected to fail.
