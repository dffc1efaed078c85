# YO3: a restore repeated line keys and results that an exporter of 0.1.0 or 0.2.0 had stored

**Found by** a model tester.

**Symptom.** The old release exported results after a backup. Cluster and exporter were upgraded, and the backup was restored later.

1. New lines got the keys of the old exporter's lines.
2. If the backup had chunks without results, those results were exported again: 100 of 100 streams with the state of 0.1.0, and 92 to 100 with that of 0.2.0.

**Cause.** Old state has no stream names and no filter of ended generations, and an empty filter means that none has ended. It has no `ended_origins` either.

**Fix of the first.** A partition whose cursor is loaded without a key history starts with a full filter. The filter is used only after the sink's notice of a restore or a
recovery, so an upgrade or a restart changes no `event_index`. That was also run with the real 0.1.0 and 0.2.0, with retained and with deleted results.

**Cost.** In those partitions, every generation after a restore or a recovery has a raised `event_index`, as after about 1,000 ended streams.

**The second is open.** No fix was tried. The state does not say which results the old exporter has stored, and exported files may have been moved. A guess would omit new results.
The changelog asks for a new backup after the upgrade.

**Not covered.** An exporter of 0.2.0 that runs on PostgreSQL tables between two restores erases the count of earlier reuses, so the second restore can use the first one's offset.

**Tests.** `test_event_indexes_are_raised_only_after_a_restore` (PostgreSQL) and `StateOfAnEarlierReleaseRaisesEventIndexesOnlyAfterARollback` (files) failed without the fix.
`test_backlog_of_a_backup_from_before_the_upgrade_is_exported_once` is expected to fail.
