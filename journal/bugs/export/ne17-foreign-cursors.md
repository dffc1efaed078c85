# NE17: cursors of an earlier cluster skip and delete results

**Found by.** A model tester.

**Symptom.** A C++ consumer with stored cursors missed 320 of 1,000 queries of a cluster that had been created again.

**Cause.** Every cluster's indexes started at 1.

**Fix.** They start at the creation time (see OP6), and a cursor below that is refused for reading and committing.

**Test.** `test_cursors_of_another_cluster_are_refused`.
