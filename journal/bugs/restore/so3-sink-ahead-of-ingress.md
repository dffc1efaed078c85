# SO3: after a restore, the sink took new chunks for a replay

**Found by** a model tester.

**Symptom.** The ingress snapshots had 5 chunks of an open stream, and those of the sink 15 results. While a stage node was still starting, a tap sent 20
new chunks. The first 10 got no result, and nothing reported it.

**Cause.** Ingress waited for the sink's position only after `cluster recover`. Once it had accepted as many chunks as the sink had results, the
position looked like that of an ordinary replay.

**Fix.** It also waits for a stream that has no chunk or checkpoint since the partition's last start from disks. A first attempt stored the verified branch in the stream's record.
That cost a write per stream and changed the record's size, which shifted the timing of two simulated fault tests; the entries' indexes already tell.

**Still open.** The abort is reported, and `send` exits 11. Its rerun then sends the input after the ingress position again, also the part whose results the
sink has. That is the known issue of input that is sent again after a restore.

**Cost.** Busy replies after a restart of both holders, until the stream's route attaches.

**Test.** `test_ingress_behind_the_sink_accepts_no_chunk_that_the_sink_would_take_for_a_replay`.
