# An upgrade repeated or dropped events of open streams

**Found by:** A model tester.

**Symptom:** After an upgrade from 0.1.0, the last DNS query of a live stream had two events.

**Cause:** The new build replays from the old build's checkpoint, and the sink discards the results that it has. That
assumes equal output per chunk. An event that the new code writes in a later chunk is repeated, and one that it writes
earlier is dropped.

**Fix:** A stream's record names the analysis revision of its results. If it is not the current one, the sink compares
each replayed result with the stored one, by type, flow, subject and position, so that changed fields do not matter.
Replayed events that no stored result has go first into the next new result. Stored events that the replay lacks
suppress their later occurrence, and are kept in the checkpoint until then. The sink keeps such a stream's results
beyond their retention until it has a new checkpoint.

**Other attempts and limits:** Rejected without building: (1) Refusing every open stream with results after its
checkpoint, because that is each stream under load. (2) Releasing held packets at the end of the replay, which knows one
difference of one release. RZ6 has the flows that the two releases end at different packets.

**Deleted results:** Without them or the old code, nothing shows which events the old release had written, so no replay is exact.
The first fix only wrote an `error` event. It assumed that no refusal is possible, because ingress has the checkpoint and the sink
has the results. But a node writes nothing before a map lists it, and a new leader already begins with a phase in which it changes
nothing. So each node with a log of an earlier release sends its streams' checkpoints or deleted counts, and the leader stays in that
phase if a deleted result follows a checkpoint. A check by the sink alone was rejected: it can only estimate the checkpoint's age, and
the step that makes the upgrade exact leaves no trace in its log. `cluster recover` ends the refusal, because a stream that fails
under the old release never gets a checkpoint. That, and a `pipeline apply` that repairs a failing stream, remain inexact and
reported (`EventOfADeletedResultIsNotRepeated` is expected to fail).

**Why that rest has no fix.** Take two old builds, or two states of a failing plugin, whose results for the chunks after the checkpoint have equal sizes, but only the first
has written the event e. The new code writes e in a later chunk. It must be suppressed after the first and written after the second. The old code cannot show which it was: it is
gone after an upgrade, and a stream is repaired exactly because that code no longer runs. Readers are no witnesses either, since they may be gone, and may have dropped the lines.
So the sink would have to keep at least one bit for each event since the checkpoint. But a result may have any size, even above the log's, and must reach a running consumer, and the checkpoint
can only follow the whole result. No bounded log can keep those bits, and refusing to delete stops that result for good. Keeping the results only while there is room would leave the
same issue. It would also hold back the deletion of the tenant's other results in that partition, beyond `sink.retention_s`, for as long as a stream fails.

With the builds of 0.1.0 and 0.2.0, after a stop and after SIGKILL, the refusal left every file of the nodes unchanged, the old release ran again,
and the second upgrade had each event once.

**Cost:** The first start after an upgrade needs a holder of every partition, instead of half of the holders. One more checkpoint and route per open stream at the upgrade. A sink stream entry grows by about 55 bytes. A
stream with an unmatched stored event has its lines scanned until it ends.

**Test:** `tests/sink/replay_comparison_test.cpp`; `test_open_stream_upgrade.py`, with data that each release wrote;
`test_refused_upgrade.py`. Without the comparison, nine of the unit tests and the upgrade from 0.1.0 fail; that from 0.2.0 passes, because its queries keep their chunks.
Without the refusal, `test_holder_with_a_new_disk_does_not_end_the_wait_for_the_other` fails.
