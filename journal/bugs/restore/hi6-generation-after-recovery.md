# A recovery let a name use generation 0 again

**Found by:** A model tester.

**Symptom:** After the loss of both ingress copies, a live tap's new events had the line keys of its old ones.

**Cause:** Ingress numbered every unknown name 0.

**Fix:** A partition with history N creates no generation below N times 1,000,000. A repeated request of the creating
tap opens the generation that it got.

**Other attempts and limits:** Rejected: asking the tap or the sink, because both forget too.

**Cost:** Generations are not consecutive across a recovery.

**Test:** `test_stream_that_ingress_has_lost_ends_with_an_error_and_keeps_its_generation`.

## After a restore from a backup

A recovery leaves a trace in the map, and a restore does not. [RO2](ro2-restore-reuses-line-keys.md) shows why an open generation must then use its keys again. The two
remaining tests have no fix either.

**A new name** (`test_generation_is_not_used_again_after_a_restore_of_the_cluster`). The disks do not know the name, and the cluster was either down since they were written, or has run and was reset.
Both cases have equal disks, clocks and requests. In the first, P2 demands the bytes of `analyze`, whose lines have generation 0. In the second, the abandoned run has used generation 0 for that
same reason. Numbering new generations by the clock after each start from disks would make the keys unique, and break P2 after every ordinary restart.

**Input that is sent again** (`test_input_that_is_sent_again_after_a_restore_is_exported_once`). The restored cluster accepts it as a new chunk, and so must give it a result (P2). Only the reader
could omit that. Whether the first new result of a name is a repeat depends on the content of the earlier result with that sequence, which can be of any age, like the backup. With n earlier results
and fewer than n bits of state, two of their histories look alike to the reader, and some new result must be omitted after one and delivered after the other. A reader's state is bounded, and
its output is no such state, because exported files are moved away and tables are pruned. The tap may also cut the same packets into other chunks. A reader that remembered only recent results would pass the test and
keep the issue, so it delivers the result, under keys of its own.
