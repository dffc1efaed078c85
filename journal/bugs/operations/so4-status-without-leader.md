# SO4: without a leader, `status` denied unserved partitions

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** Without an etcd quorum, and with a failed ingress node or after a restart of all nodes, `status` exited 10.

**Cause.** It believed the partition states of the map, which only a leader updates.

**Fix.** Without a leader, it exits 11 for each holder that does not answer or has not joined, and for each primary whose follower
has stalled. A second model tester found that last case (UC7).

**Not changed.** `status` does not ask a controller that was removed while it runs, so it reports no leader if that one leads. The manual says
to stop a node before its removal.

**Test.** `test_new_streams_open_without_controllers_and_etcd` and `test_status_reports_a_holder_that_is_cut_off_without_a_leader`.
