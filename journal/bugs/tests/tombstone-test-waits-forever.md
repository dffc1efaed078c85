# The test of the tombstone limit could wait forever

**Found by** repeated runs of the system tests: once in four, on overloaded cores.

**Symptom.** `test_oldest_tombstones_make_room_for_new_streams` waited for a live tap's busy notice, but ingress had accepted the name that it had just refused.

**Cause.** A node estimates its tombstones' share of the log from the partitions that it leads, and it was at 102% of the limit. A change of one primary in 32 moves that estimate by 3%. The cluster had made such a change; that it was the cause is inferred, not traced. The product lost nothing.

**Fix.** If ingress accepts the live stream, the test requires it to be stored, and repeats the step once with another refused name. A first version allowed 39 such streams, which a model tester found weaker.
