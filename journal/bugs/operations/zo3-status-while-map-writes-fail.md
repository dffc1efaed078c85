# ZO3: `status` misreports a cluster whose map writes all fail (partly open)

**Found by** a model tester. Every controller had the fault of [YC2](../controller/yc2-leader-with-failing-map-writes.md), and then an ingress node died. Its streams stalled until the fault ended.

## A wrong cause (fixed)

**Symptom.** With three controllers, 62 of 146 runs said that two "all lead; unless that ends at once, they use separate etcd clusters". None did before the fix of YC2.

**Cause.** A standby preempts just after the leader's new term has begun, and that leader learns of it only when its write times out. So two do report that they lead.

**Fix.** The message names failing writes as the first of two causes. `status` cannot tell them apart.

**Test.** `test_status_names_failed_writes_as_a_cause_of_several_leaders` failed without the fix.

## Exit status 10 (open)

**Symptom.** About 92% of the runs exited 10, which means that every partition is served. The others fell between two terms, and exited 11.

**Cause.** `status` judges the holders itself only if no leader has confirmed the map, [as in YO2](yo2-status-while-the-leader-waits.md). A leader whose write hangs has not recorded the failure either.

**Not tried.** No fix was attempted. Judging every holder that does not answer `status` would give a false 11 where only the operator's machine cannot reach it. The leader would have to report its failing writes.

**Test.** `test_status_is_unavailable_until_a_holder_failure_is_stored` is expected to fail with the fault, and passes without it.
