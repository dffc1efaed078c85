# Audit of the refusals and the old bugs that concern stored data

A model listed the messages that were added to the cluster's code since 0.2.0, and read the tests of those that refuse something to protect stored data. A refusal is only a fix if
doing what it says gets the data back.

## Refusals

The last column says what the audit had to add. Each added test passed at once, apart from the one that [WO1](bugs/storage/wo1-refused-node-leaves-shards.md) names.

| Refusal | Its message says | Test that follows it | Added |
| --- | --- | --- | --- |
| A log of another role, name or cluster | Start each node on its own directory | `test_log_of_another_role_or_name_is_refused` | Unequal shard counts |
| The same for a log of 0.1.0 or 0.2.0 | The same | `test_log_without_an_identity_is_refused_by_its_entries_and_its_map` | The same |
| An unreadable log at a start | Repair the disk, or start empty | `StartDuringAnOutageIsRefusedAndLosesNothing`, `test_one_node_of_every_role_loses_its_disk_at_once` | |
| A deleted or replaced log file | Restart the node | `test_holder_whose_files_were_deleted_has_every_result_after_its_restart` | The test |
| Diverged copies after a restore | Start the node empty | `test_chunks_after_a_restore_survive_a_restart_beside_later_disks` | |
| Requests on a map without holders, as on an empty etcd | Wait for the nodes | `MapWithoutHoldersTakesNoRequest`, `test_second_map_without_data_yields_to_the_first` | |
| Two maps with data | Continue with either set of nodes | `test_two_maps_with_data_are_reported_and_each_can_be_continued` | |
| Separate etcd clusters | Start them empty, as one | `test_controllers_refuse_separate_etcd_clusters` | The results, besides the consumer |
| An edit that too few disks have saved | It may have taken effect | `EditIsNotAcknowledgedUntilFullDisksHaveSavedIt` | |
| A map or revocation list that could not be loaded | The limit | `RevocationsUpToTheLimitAllHoldAfterTheMapIsLoadedAgain` | |
| `cluster recover` before any holder has shown its map | Start the nodes, or new ones | `RecoveryWithoutAnyHolderDoesNotContinueAnOldStore`, `RecoveryContinuesWithNewNodesIfEveryHolderIsGone` | |
| `cluster recover` without a running holder | Start their nodes | `test_recover_without_a_running_sink_fails_and_leaves_the_copies` | |
| `cluster recover` with one node of a role | Start a second | `test_recover_with_one_running_sink_asks_for_a_second` | The survivor's results |
| A drain that leaves copies | Keep the disk, and start the node | `test_drain_that_leaves_copies_fails` | |
| An inexact upgrade | Run the previous release for a minute | `test_upgrade_after_the_named_step_has_each_event_once` | |
| The same, for a stream without a checkpoint | Raise `log.limit_bytes` | `test_upgrade_after_a_raised_log_limit_has_each_event_once` | The test |
| The same, for a stuck stream | `cluster recover` | `test_refusal_changes_no_data_and_ends_at_a_recovery` | |
| Tombstones fill the log | Raise `log.limit_bytes` | `test_oldest_tombstones_make_room_for_new_streams` | |
| A close or abort that is not committed | Run it again | `test_close_does_not_succeed_without_its_commit` | |
| A client meets empty data directories | Start the nodes with the previous ones | `test_running_clients_name_empty_data_directories_and_continue_with_the_real_ones` | |
| A cursor outside the partition's indexes | Read without the cursors | `CursorBeyondTheEndIsRefused` | |
| A client of 0.1.0 at a result in pieces | Upgrade it | `ConsumerWithoutOptionalFieldsIsRefusedAtAPieceAndLosesNothing` | |
| A database that is restored under its exporter | Start the export again | `test_exporter_exits_after_a_restore_and_its_next_run_fills_the_gap` | |
| A directory, likewise | The same | `test_exporter_exits_after_a_restore_of_its_directory_and_its_next_run_fills_the_gap` | The test |
| Two consumers of the same results in one destination | Delete the other | `test_new_consumer_name_continues_a_destination` | |
| Two that begin at once | Start the export again | `test_second_of_two_exporters_that_begin_at_once_continues_after_its_refusal` | The test |
| A destination of 0.1.0 whose consumer is deleted | Run `export` once with that name | `test_destination_of_the_first_release_needs_a_run_of_its_deleted_consumer` | The test |
| Tables of 0.1.0 and another role | Run `export` as their owner | `test_role_without_create_exports_and_only_the_owner_upgrades_tables` | |
| A spool that cannot be compared | The path of the kept capture | `test_uncompared_spool_of_a_killed_tap_is_kept` | |

A PostgreSQL advisory lock forces the two exporters into their order. The tests do not have the previous release's program, so they start from archives that it wrote while it followed the advice.
A model also ran all steps of a refused upgrade on one cluster directory, with the programs of 0.2.0 (`ab4c5db`) and 0.3.0. One stream had 24,001 open UDP flows, the logs had 16 MiB, and the results were exported and deleted.

| Step | Result |
| --- | --- |
| Upgrade | Refused |
| 0.2.0 for a minute, with its consumer | `checkpoint_count` stays 1, `result_count` is 3 |
| Upgrade | Refused again |
| 0.2.0 with logs of 64 MiB | `checkpoint_count` is 3 after 33 s |
| Upgrade, `stream close`, `export` | Accepted. Each of the 24,002 queries has one event, there are 24,001 `flow` events, and no `error`. |

With 12,001 flows, the first minute was enough.

## Bugs that the journal and the manual of 0.2.0 had admitted

| Bug | State | Evidence |
| --- | --- | --- |
| [EC1](bugs/storage/ec1-released-entry-returns-corrupt.md) | Fixed | `ReleasedCorruptEntryDoesNotReappearAsDamage` |
| [EC2](bugs/storage/ec2-unread-damage.md) | Narrowed and reported | Proof that the rest has no fix |
| [EC3](bugs/storage/ec3-old-disks.md) | Narrowed | A failed attempt, and a proof for the rest |
| [EC4](bugs/restore/ec4-abandoned-map-branch.md) | Fixed | `AbandonedMapOfALeaderWhoseClockWasAheadLosesToAcknowledgedEdits` |
| [EC5](bugs/storage/ec5-lost-records-on-both-copies.md) | Fixed for records; whole segments need `cluster recover` | `CopiesThatHaveLostDifferentRecordsMakeOneCompleteCopy`, and a failed attempt |
| [EC6, EE3](bugs/restore/ec6-replay-with-wrong-version.md) | Fixed | `StreamThatHasLostItsChangeOfVersionIsAbortedAndNotReplayed` |
| [EC7, EE4](bugs/ingress/ec7-delivered-stream-is-gone.md) | Fixed | `TapThatMissedItsAcknowledgmentFindsItsStreamAfterManyOthers` |
| [EC8, EE9](bugs/ingress/ec8-evicted-tombstones.md) | Fixed | `FullLogRefusesTheLargestTenantAndForgetsNoStream` |
| [EC9](bugs/restore/ec9-recovery-brings-back-finished-stream.md) | Fixed | `test_old_ingress_disks_repeat_no_finished_stream` |
| [EE19](bugs/restore/ee19-repeats-after-recovery.md) | Fixed, up to a [bounded state](bugs/restore/qe4-restore-repeats-ended-streams.md) | `test_running_readers_neither_repeat_nor_fail_after_a_recovery`, and a proof |
