# RO2: after a restore of ingress, line keys repeat

**Found by.** A model tester.

**Symptom.** Different events had one generation, sequence and index.

**Cause.** Ingress cannot tell a restore from a restart.

**No fix in the cluster is possible.** Stop a cluster, take a snapshot of its disks, and start it an hour later. In one history it
has stayed down, and in another it has run and was reset to the snapshot. Disks, clocks and requests are equal. P2 demands that
the first continues the open generation at the next sequence, with the lines of `analyze`; unique keys demand that the second
does not. Only a reader has evidence of the second history, and it may connect after the results are stored.

**Fix in `export`.** Its destination has that evidence. A new result whose name, generation and sequence a position of another
[origin](rz1-rz2-results-after-a-restore.md) or stream covers gets 10,000,000 added to `event_index`, once per earlier use.
The sink likewise numbers a result above the pieces that it follows. The positions of earlier consumers count too.

**Rejected.** Generations from the clock after every start from disks: each restart would end all open streams and split their
flows. Detecting copied files by inode and birth time: it misses snapshots, and takes a move to new disks for a restore.

**Failed attempt.** Only new generations started at the seconds between the cluster's creation and its last start from disks; open streams continued. The expected failure passed.
But every ordinary restart then gave a new file another generation than `analyze` and the protocol of 0.2.0 do, and all four cases of `test_continues_from_stored_data`
failed. The tap also infers recoveries from multiples of 1,000,000 in a generation, and a name can use more than one generation per second. It was reverted.

**Ended streams.** A destination has the positions of only 8 ended streams per partition, so the keys of older ones still repeated. An exact list grows without limit, and is
rewritten with each commit. A Bloom filter of 128 bytes per partition now has every ended generation, and forgets none. The notice of a restore or a recovery freezes a copy of it, with a
count above every one used so far. A new result of a generation in that copy gets at least that count. Without the copy, the streams after a restore would fill the filter, and all would be raised in the end.

**Cost.** Up to 272 bytes per partition in a destination, as an appended field. After such a notice, a false positive raises the `event_index` of a generation whose keys were unused, so its
lines differ from those of `analyze` in that field. By the filter's formula that is 2% of the later generations after 100 ended streams in the partition, and 85% after 1,000. A repeated key is worse:
whoever removes duplicates by key loses a row.

**Open.** `results` and the libraries deliver the sink's bytes. A consumer name that first reads after the restore has no cursor, so it gets no notice, and knows only the 8 ended
streams of its predecessor. Taking each new name for a restore would raise the indexes in clusters that never had one.

**Tests.** `test_restore_repeats_no_line_key`, `test_restore_repeats_no_result_or_line_key_of_a_stream_with_many_later_ones` (which fails without the filter), `RestoreProperty`, `LineKeys`,
`EndedStreamKeys`. `test_generation_is_not_used_again_after_a_restore_of_the_cluster` and `test_new_consumer_name_renumbers_lines_after_a_restore` are expected to fail.
