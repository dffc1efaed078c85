# RO4: a running tap waited forever once the cluster had another lineage

**Found by** a model tester, as a regression of the lineages. After a start with empty data directories, `send` made no
progress, and blamed the nodes' addresses.

**Cause.** A view with data ignores every other lineage, and a node sends no map whose version is below the client's.

**Fix.** MapIsCurrent names the lineage once it has data. A C++ client with another one fails with status 11 and that
cause. `send` with live input reports it, and continues on a new connection. Changing the map under a running client was
rejected: its cursors, epochs and consumer belong to the old data.

**Limit.** Clients keep waiting while the new lineage has no data. The real disks may still return then, and input would
leave two lineages with data. Any new tap or consumer ends the wait.

**Cost.** 8 bytes in each confirmation.

**Test.** `test_running_tap_continues_in_a_cluster_with_new_data_directories`.
