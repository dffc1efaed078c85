# XO2: line keys repeat if only ingress's snapshot is behind (open)

**Found by** a model tester: 60 keys occurred twice, with different events, after 20 streams of one partition had ended between the snapshots and new files were sent under their names.

**Cause.** `export` consults its [filter of ended generations](bug-ro2-restore-reuses-line-keys.md) only after the notice of a restore. The sink is not behind the reader, so it sends none. The positions cover only a partition's last 8 ended streams.

**Not attempted.** Consulting the filter after each start from disks would raise `event_index` after plain restarts too, for nearly every stream once the filter has filled.
The sink would have to learn that ingress lacks an ended stream's tombstone before its expiry, and log that as it logs a recovery of ingress.

**Test.** `test_line_keys_stay_unique_if_only_ingress_is_behind` is expected to fail.
