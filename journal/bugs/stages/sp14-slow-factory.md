# A slow factory stalled all streams at `pipeline apply`

**Found by:** A model tester.

**Symptom:** A factory of 7 s stalled streams for 13 to 14 s.

**Cause:** Each shard ran the factory on its own thread at the first route, and the blamed streams ran it again in child
processes.

**Fix:** The factory runs on a separate thread as soon as the map has the version. Each hop tells its routes when it has
returned, and a running stream changes version only after all hops have.

**Cost:** New and idle streams still wait for the factory. It no longer runs on the thread that uses the stage.

**Open:** A stream that opens after `pipeline apply` has returned, and while the factory runs, can have a result only from the old
version. That would replace a wait of at most `call_timeout_s` with results of the rules that the operator has just replaced, and pruning
relies on new streams taking only the current version. The alternative is to load the stage in each node before the version is published,
so that `apply` waits instead. It needs a second phase of the proposal, and was not tried. `test_new_stream_flows_while_the_new_factory_runs`
is expected to fail.

**Test:** `test_stream_keeps_its_pipeline_version_and_flows_while_the_new_factory_runs`.
