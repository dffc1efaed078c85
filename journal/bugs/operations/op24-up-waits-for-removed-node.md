# `up` waited for a removed node that still ran

**Found by** a model tester: it failed after 120 s, and stopped the node that it had restarted.

**Cause.** It required a status of every process, but a removed node is not asked.

**Fix.** It skips a removed process, unless it has just started it.

**Cost.** None.

**Tests.** `test_up_does_not_wait_for_a_removed_node_that_still_runs`.
