# HI3, CL10: a Python follower stays on a replaced sink primary

**Found by.** A model tester.

**Symptom.** `read_results(follow=True)` got neither a result nor an error while the partition lasted.

**Cause.** The client fetched the map only after a link failed, and the isolated sink answered pings.

**Fix.** A shard that has reached neither a leader nor a partition's follower for 2 s sends PartitionsUnavailable. That is in
the sink, so it also repairs clients that are already installed.

**Test.** `test_idle_follower_leaves_an_isolated_primary`.
