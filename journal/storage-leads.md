# Leads from the storage and operator tests

Model testers listed these from the code or from one run. Those that were real have [their own](bugs/storage/large-partition-never-loads.md) entries. The rest
were judged by reading, except the last.

| Lead | Finding |
| --- | --- |
| Half of an old map's holders need not intersect the majority of the running ones that saved an edit | True, but any answer with a map newer than etcd's starts a restore, which waits for all but one node per role. So half of the holders must have nothing newer than etcd's backup. With three nodes per role that is three nodes, two of them of one role. |
| An impaired node counts as a replacement, so SIGTERM waits for `node.drain_timeout_s` | It may return meanwhile. The wait is bounded, and the node then exits with 1 and says to keep its disk. |
| A drain chooses targets without checking their space | A full target is replaced or the move waits, and the draining node keeps its copy until the backfill ends. |
| A copy of a running cluster's directory controls the original's processes | It does. It stops them cleanly, and loses nothing. |
| A stored event with an invalid `flow.start` stops the upgrade of the PostgreSQL tables | Run, and real for a plugin's event with its own `flow` member. The upgrade now reads the same events and types as the exporter: `test_table_upgrade_takes_no_time_from_the_flow_member_of_a_plugin_event`. |
