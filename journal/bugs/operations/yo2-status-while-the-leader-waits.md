# YO2: `status` exited 10 while the leader waited and nothing was served

**Found by** a model tester.

**Symptom.** After a refused upgrade, or a start with an empty etcd and half of the holders, `results` exited 11 and `status` said "degraded".

**Cause.** `status` judged the holders itself only if no controller led. A leader that has not confirmed the map records nothing in it either.

**Fix.** It also does so while the leader reports `is_recovering_map`, names each holder that has not joined, and exits 11. Holders that have joined and serve cause no report,
so a plain change of the leader stays at 10. The counts in the lines "ingress partitions" and "sink partitions" are still those of the map, as without a leader.

The same function read the leader's `problems` unchecked. 0.1.0 lacks that field, so `up` on a running cluster of 0.1.0 exited 1 with a JSON error. It now exits 0.

**Cost.** None.

**Tests.** `test_status_is_unavailable_while_the_leader_waits_for_holders` and `test_health_check_accepts_a_leader_without_the_field_problems` failed without the fix.
