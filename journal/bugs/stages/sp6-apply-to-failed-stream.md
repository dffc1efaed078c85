# `pipeline apply` did not repair a failed stream

**Found by:** A model tester.

**Symptom:** A stream whose `create_processor` rejected its snapshot stayed at the broken version.

**Cause:** The version changed only at a checkpoint without later results, and reaching one needs the broken version.

**Fix:** A stream that fails, or whose snapshots fail, replays with the new version. The sink compares that replay with
its results, as after an upgrade. The simulator's model allows that replay only for streams with such a defect.

**Cost:** If those results are deleted, the stream gets an `error` event.

**Test:** `NewPipelineVersionRepairsAStreamWithAResultAfterItsCheckpoint` in `tests/ingress/stream_progress_test.cpp`.
