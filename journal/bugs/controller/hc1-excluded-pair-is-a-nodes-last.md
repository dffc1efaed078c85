# HC1: a repaired pair waits out its exclusion although it is one node's last (open)

**Found by** a model tester. It is the rest of [FO8](fo8-excluded-pair-is-the-only-one.md); 0.2.0 has it too.

**Symptom.** Among three holders, the path 0-1 failed twice and was repaired. Then the path 0-2 failed. Half of the streams stalled for 17 s, and after three outages for 37 s.

**Cause (from the code).** Node 0's partitions can copy only to node 1, and that pair is excluded. `review_pairs` ends an exclusion only if no third node is eligible.

**No fix was tried.** Ending it whenever a node has no other usable peer would also probe the pairs of a node that accepts no connections. Those probes can pass, which would undo FO7's report. It needs FO3's inbound probe first.

**Test.** `PathFailureAfterTwoOutagesOfAnotherKeepsTheStallLimit` is expected to fail. Its control is `PathFailureWithoutAnOutageKeepsTheStallLimit`.
