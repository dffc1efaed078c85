# ZO1: one restart with many open streams, or many tenants, makes a restore repeat results (open)

**Found by** a model tester. It is the limit of [QE4](qe4-restore-repeats-ended-streams.md), with triggers that the README did not name.

**Symptom.** A cold backup with a backlog was taken while streams of different lengths were open in one partition. They ended later, and the backup was restored.

| In the partition | Repeated results |
| --- | --- |
| 5 open streams, 70 of equal length, or 20 tenants | None |
| 30 open streams | 12 of 45 for both libraries' readers with stored cursors |
| 80 open streams | 61 of 120 for the libraries, and 25 for `export` |
| 70 tenants that each finish a stream after the backup | The backup's backlog, for an `export` of all tenants |

**Cause.** A stream that outlasts its primary gets a random origin, and so does each tenant's counter. Each takes one of the 16 ranges of a library's cursors, or of the 64 of `export`,
because `count_extra_ranges` credits only ranges whose origins share their high bits.

**Not tried.** No fix was attempted. Origins that share a prefix per primary would be credited, but need a new argument that no origin is used twice. A higher limit only moves the threshold.

**Test.** `ResultFromBeforeManyOpenStreamsAtARestartIsRecognized` is expected to fail with 30 streams, and passes with 5. For a reader, many tenants are the same as many primaries,
which `ResultFromBeforeManyIngressPrimariesIsRecognized` shows.
