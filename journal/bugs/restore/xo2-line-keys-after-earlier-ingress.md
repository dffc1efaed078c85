# XO2: line keys repeat if only ingress's snapshot is behind (partly open)

**Found by** a model tester: 60 keys occurred twice, with different events, after 20 streams of one partition had ended between the snapshots and new files were sent under their names.

**Cause.** `export` consults its [filter of ended generations](ro2-restore-reuses-line-keys.md) only after the notice of a restore. The sink is not behind the reader, so it sends none. The positions cover only a partition's last 8 ended streams.

**Fix.** Ingress never uses a generation twice, so a new stream with the name and generation of an earlier one proves a restore. A sink partition keeps a hash of each stream from before its last start from disks.
Before the first new stream that matches, it appends the entry that announces a recovery of ingress, and readers get that notice. No format or message changes.

**Rejected.** Consulting the filter after each start from disks would raise `event_index` after plain restarts too, for nearly every stream once the filter has filled.

**Open.** The keys still repeat if the sink has forgotten the earlier stream, which by default takes 10 minutes after its results were read. The fence then has only its random identifier, and only the destination knows its name. The sink could
see that ingress lacks a tombstone only if the fence stored finish times, to tell that from an expiry, or if ingress reported its position. Both change a format or a message, and were not attempted.

**Cost.** About 10 to 20 bytes of memory per loaded stream. Earlier releases reused a generation after its tombstone had expired; if the sink still has such a stream, readers get the notice without a restore.

**Tests.** `test_line_keys_stay_unique_if_only_ingress_is_behind` and `OneNoticePrecedesTheGenerationsThatIngressUsesAgain` fail without the fix. `test_line_keys_of_a_forgotten_stream_are_not_used_again[True]` is expected to fail.
