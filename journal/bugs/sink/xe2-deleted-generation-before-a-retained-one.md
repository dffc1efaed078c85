# XE2: `results --stream --follow` skipped a deleted generation

**Found by** a model tester. During the reader's pause, generation 1 was deleted and generation 2 was stored. It printed 0 and 2, and kept running.

**Cause.** The sink's notice had no position once any generation of the name had a retained result, and sequence 0 of any generation may follow a last result.

**Fix.** The notice always has the position of the latest generation whose results are all deleted. Its fields are unchanged, and earlier readers ignore them without `is_stream_deleted`.

**Rejected.** Expecting consecutive generations: the reader cannot tell a generation without results from a deleted one.

**Test.** `ReaderOfOneStreamNoticesADeletedGenerationBeforeARetainedOne`.
