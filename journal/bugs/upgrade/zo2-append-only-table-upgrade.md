# ZO2: the upgrade of an append-only table silently left its times empty

**Found by** a model tester, as a regression of the fix of [YO5](yo5-dump-during-the-table-upgrade.md).

**Symptom.** With `CREATE RULE ... ON UPDATE DO INSTEAD NOTHING` on `eagerpipe_events` of 0.1.0, `export` exited 0, and all old rows kept NULL in `start_time` and `end_time`.
The columns existed then, so no later run repaired them. With a trigger that raises, or without the owner's `UPDATE` privilege, it exited 1 with the server's message.

**Cause.** `UPDATE` obeys rules, triggers and privileges, unlike the `ALTER ... TYPE` that it had replaced.

**Fix.** After the `UPDATE`, the same transaction looks for a row with a `timestamp` and no `start_time`, which the statement cannot produce. If there is one, `export` exits 78 and names
the cause, and the transaction is rolled back. The changelog says to lift the protection for the upgrade.

**Rejected.** The statement's row count misses a trigger that returns `OLD`. Disabling the rule or trigger would override the operator's protection. Undoing the fix of YO5
would bring back dumps that silently lack all events.

**Cost.** One more scan of the table during the upgrade; not measured. An append-only table needs a manual step, which it did not need before the fix of YO5.

**Test.** `test_upgrade_of_an_append_only_table_changes_nothing`. Its cases of a rule and of a silent trigger failed without the fix.
