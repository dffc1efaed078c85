# RD3: a Python `Cluster` could not be passed to `multiprocessing`

**Found by** a model tester, as a regression of the fix of QT9.

**Symptom.** `TypeError: cannot pickle '_thread.RLock' object`.

**Cause.** The lock of the map had moved into the instance.

**Fix.** It is in the module again.

**Test.** `test_python_cluster_can_be_passed_to_another_process`.

**UT8,** found by a model tester: a `Cluster` that had fetched a map still had a lock, in its finished request. Its pickled state now omits the requests.
`test_used_cluster_can_be_pickled` shows it.
