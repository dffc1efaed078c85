# `status` exited 0 from an outdated map

**Found by** a model tester. With the leader cut off for 2.5 s while a sink restarted empty, `status` exited 0 during the
backfill. The next disk loss then lost results.

**Cause.** It fetched the map first and the nodes' statuses up to 2 s later, and ignored that those showed a newer map.

**Fix.** It fetches the map again from the node with the newest one, and asks the nodes that this adds. A node with a newer map
than the judged one makes the cluster degraded. So each process that has answered is in the judged map, or is reported as not
joined. `up` and `top` use the same snapshot.

**Cost.** One more request while the map changes.

**Tests.** `test_status_judges_the_newest_map_of_any_node`.
