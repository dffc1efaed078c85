# A stream with large state replayed for 15 to 21 s

**Found by:** A model tester.

**Symptom:** One stage crash stalled a port scan of 18 Mb/s on an idle cluster.

**Cause:** A checkpoint needed ten input bytes per byte of state, or an age of 30 s.

**Fix:** Hops report their time per route. A checkpoint is due once a stage has worked for three times as long as the
last checkpoint took, between 0.3 and 2.5 s.

**Cost:** A busy stream with large state spends up to about a quarter of its time on checkpoints, and more if one takes
over 0.8 s.

**Test:** `StreamResumesWithin10SecondsOfAStageCrash` in `tests/ingress/stream_progress_test.cpp`.
