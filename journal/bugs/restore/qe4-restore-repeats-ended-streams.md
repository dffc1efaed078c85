# QE4: a restore repeated the results of streams that had ended long before

**Found by** a model tester.

**Symptom.** A backup had a chunk without its result. After its restore, the libraries repeated that result if one later stream had ended in the
partition, and `export` after 8.

**Cause.** Readers kept few ended streams, which suffices for a recovery, but a backup is of any age. Identifiers were random, so a set of them cannot be compressed.

**Fix.** An ingress primary gives a tenant's new streams in a partition consecutive origins. When a stream ends, a reader records each of its origins with the
sequences that it has, and merges neighbors. So one range of 32 bytes covers all streams that began and ended under one primary. Only the origin that accepted the
last chunk counts as complete: other disks can have later chunks of an earlier one.

**Rejected.** A record of every ended stream: a library's cursors cannot grow without limit, and `export` would need a lookup in its destination for each new stream. A
watermark of the ingress log in each result: a stalled stream holds it back, and it needs a new message on the data path. Consecutive stream identifiers: they
do not tell a recomputed chunk from a new one.

**Cost.** Up to 2 KiB per partition in a destination, and 86 entries in a library's cursors.

**Open.** A reader keeps 64 ranges per partition, and a library's cursors 16, plus [one per open stream](ue3-concurrent-streams-split-ranges.md). Beyond that it repeats, and never omits; [one restart can suffice](zo1-open-streams-and-tenants-displace-ranges.md). No bounded state is exact: an operator can run k
timelines from one backup, let the reader see any subset of them, and return to each. The 2^k subsets need different outputs, so the reader needs k bits.

**Tests.** `test_restore_repeats_no_result_or_line_key_of_a_stream_with_many_later_ones` (all four readers; fails without the fix), `EndedOrigins`,
`test_restarted_reader_recognizes_exactly_the_earlier_results`. `ResultFromBeforeManyIngressPrimariesIsRecognized` is expected to fail.
