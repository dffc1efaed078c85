# YO5: a dump that began during the tables' upgrade had cursors but no events

**Found by** a model tester.

**Symptom.** `pg_dump` started while the first new `export` upgraded the tables of 0.1.0. It exited 0 with an empty `eagerpipe_events` and all cursors.
After its restore, `export` exited 0 and the table had 0 of 175 rows.

**Cause.** The upgrade filled the new columns with `ALTER ... TYPE ... USING`, to leave no dead rows. PostgreSQL documents `TRUNCATE` and the table-rewriting forms of
`ALTER TABLE` as not MVCC-safe: the new rows belong to the rewriting transaction, and the old ones are gone. `pg_dump` takes its snapshot before it waits for the lock.

**Fix.** One `UPDATE` in the same transaction. The other statements rewrite nothing: `CREATE TABLE`, `ADD` of columns without a default, and the `UPDATE` of the epochs.
Such a dump now has the whole tables of 0.1.0, and `export` upgrades them again after a restore. docs/export.md warns of the rewrite that it suggests itself.

A new table gets no `UPDATE`, because PostgreSQL refuses one on a published table without a replica identity, even if it is empty.

The statement also failed if `event` had the type `json`, as the docs of 0.1.0 suggested: `jsonb_typeof` takes only `jsonb`. It now casts.

**Cost.** The table keeps a dead copy of each old row, whose space new rows use after a vacuum. The operator's indexes are updated row by row, and `UPDATE` triggers fire.
An old table in a publication of updates needs a replica identity, or must leave the publication; the upgrade otherwise fails with the server's message and changes nothing.

**Tests.** `test_dump_with_a_snapshot_from_before_the_table_upgrade_has_the_events` and `test_table_upgrade_accepts_an_event_column_of_type_json` failed without the fix.
`test_new_tables_need_no_replica_identity_in_a_published_database` guards the new tables. The tester's case with the real 0.1.0 and a million rows passes.
