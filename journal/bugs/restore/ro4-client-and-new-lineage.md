# RO4: a running tap waited forever once the cluster had another lineage

**Found by** a model tester, as a regression of the lineages. After a start with empty data directories, `send` made no
progress, and blamed the nodes' addresses.

**Cause.** A view with data ignores every other lineage, and a node sends no map whose version is below the client's.

**Fix.** MapIsCurrent names the lineage once it has data. A C++ client with another one fails with status 11 and that
cause. `send` with live input reports it, and continues on a new connection. Changing the map under a running client was
rejected: its cursors, epochs and consumer belong to the old data.

**The rest.** While the new lineage had no data, clients still blamed the addresses. MapIsCurrent now always names the lineage, and says
whether it has data. The client names the empty data directories and both remedies. It keeps waiting on purpose: the real disks may
still return, and its input would leave two lineages with data. Any new tap or consumer ends the wait. A client whose own map had no
data ignored the other lineage, and waited until that reached its version; it now fails in the same way.

**Cost.** 9 bytes in each confirmation.

**Tests.** `test_running_tap_continues_in_a_cluster_with_new_data_directories`,
`test_running_clients_name_empty_data_directories_and_continue_with_the_real_ones`.
