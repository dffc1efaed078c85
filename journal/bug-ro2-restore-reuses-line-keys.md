# RO2: after a restore of ingress, line keys repeat

**Found by.** A model tester.

**Symptom.** Different events had one generation, sequence and index.

**Cause.** Ingress cannot tell a restore from a restart.

**No fix in the cluster is possible.** Stop a cluster, take a snapshot of its disks, and start it an hour later. In one history it
has stayed down, and in another it has run and was reset to the snapshot. Disks, clocks and requests are equal. P2 demands that
the first continues the open generation at the next sequence, with the lines of `analyze`; unique keys demand that the second
does not. Only a reader has evidence of the second history, and it may connect after the results are stored.

**Fix in `export`.** Its destination has that evidence. A new result whose name, generation and sequence a position of another
[origin](bug-rz1-rz2-results-after-a-restore.md) or stream covers gets 10,000,000 added to `event_index`, once per earlier use.
The sink likewise numbers a result above the pieces that it follows. The positions of earlier consumers count too.

**Rejected.** Generations from the clock after every start from disks: each restart would end all open streams and split their
flows. Detecting copied files by inode and birth time: it misses snapshots, and takes a move to new disks for a restore.

**Failed attempt.** Only new generations started at the seconds between the cluster's creation and its last start from disks; open streams continued. The expected failure passed.
But every ordinary restart then gave a new file another generation than `analyze` and the protocol of 0.2.0 do, and all four cases of `test_continues_from_stored_data`
failed. The tap also infers recoveries from multiples of 1,000,000 in a generation, and a name can use more than one generation per second. It was reverted.

**Open.** `results` and the libraries deliver the sink's bytes. A destination remembers 8 ended streams per partition.

**Tests.** `test_restore_repeats_no_line_key`, `RestoreProperty`, `LineKeys`.
`test_generation_is_not_used_again_after_a_restore_of_the_cluster` is expected to fail.
