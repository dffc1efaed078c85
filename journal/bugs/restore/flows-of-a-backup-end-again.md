# A restore repeats the `flow` events of the flows that were open in its backup (open)

**Found by** a model tester, as a lead.

**Symptom.** A stream with one open flow is backed up, closed and exported. After the restore it is closed again, and the destination has two `flow` events with one `flow_id`.

**Cause.** The backup's checkpoint has the flow. It ends in a chunk that is accepted after the restore, so no reader takes that result for a recomputed one.

**Why it has no fix.** The cluster [cannot tell a restore from a restart](ro2-restore-reuses-line-keys.md), and after a restart it must report those flows. A reader would have to remember every
`flow_id` that has ended, because a backup is of any age; a filter with false positives would drop true events. And the second event is no duplicate in general: it also counts the flow's packets since the restore,
which no other event has.

**Test.** `test_flow_that_was_open_in_a_backup_has_one_event` is expected to fail.
