# A slow factory stalled all streams at `pipeline apply`

**Found by:** A model tester.

**Symptom:** A factory of 7 s stalled streams for 13 to 14 s.

**Cause:** Each shard ran the factory on its own thread at the first route, and the blamed streams ran it again in child
processes.

**Fix:** The factory runs on a separate thread as soon as the map has the version. Each hop tells its routes when it has
returned, and a running stream changes version only after all hops have.

**Cost:** New and idle streams still wait for the factory. It no longer runs on the thread that uses the stage.

**Test:** `test_stream_keeps_its_pipeline_version_and_flows_while_the_new_factory_runs`.
