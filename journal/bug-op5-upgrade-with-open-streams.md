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
difference of one release. (3) Refusing only if compared results are deleted: ingress has the checkpoint and the sink
has the results, so no node can tell before the cluster runs, and by then the earlier release cannot read the data. That
case stays open: if a consumer has committed the results and the old sink has deleted them, the stream gets an `error`
event that says so (`EventOfADeletedResultIsNotRepeated` is expected to fail). RZ6 has the flows that the two
releases end at different packets.

**Cost:** One more checkpoint and route per open stream at the upgrade. A sink stream entry grows by about 55 bytes. A
stream with an unmatched stored event has its lines scanned until it ends.

**Test:** `tests/sink/replay_comparison_test.cpp`; `test_open_stream_upgrade.py`, with data that each release wrote.
