# A power loss left a pipe's spool behind the cluster

Found by a model tester. The lost packets counted as none, or the backlog was repeated.

**Cause.** No generation ended in the spool, so it was released as a repetition or sent as new.

**Fix.** The spool records that the cluster has accepted its packets. If its generation then ends after it, the fragments are
kept as a capture file, and only the gap for the lost packets is sent.

**Cost.** That gap takes a generation of its own.

**Test.** `test_pipe_spool_that_is_behind_the_cluster_after_a_power_loss` in tests/system/test_tap_spool.py.
