# FO3: a holder that no peer can connect to passes its probes (open)

**Found by** a model tester.

**Symptom.** An ingress or sink node was added with a wrong `network.advertise`, or behind a firewall that dropped inbound connections. Its own connections and its admin API worked.
After 1.4 s it was impaired with the misleading cause "it delays replication by 1100 ms". At each end of its exclusion (10 s, 30 s, and so on) it passed a probe, and `status` exited 0
for 1 to 2 s, as it did for the first 1.5 s. That repeated in 9 of 9 runs. In the 40 s after the join, 7 of 12 streams stalled for 1.2 to 1.5 s. The node also counted as a spare:
`node drain` and `node remove` of a healthy sink gave no warning, and after one more kill all streams stalled while `status` exited 10, not 11. 0.2.0 was not run.

**Cause.** A `Probe` only opens connections from the probed node, but a primary connects to its follower. `HolderHealth::apply_probes` therefore readmits the node. Its `link_error` stays empty,
because no peer connects to a holder without partitions.

**No fix was tried.** A change of the control plane was too risky directly before the release. A plausible one: before it readmits a node, the leader also lets a healthy holder
probe it, as `review_path` does in the other direction, and reports a failed connection as the cause. A new node would need that probe too, or `status` still exits 0 directly after the join.

**Test.** `HolderThatNoPeerCanConnectToIsNeverReportedAsHealthy` is expected to fail for both roles. It reads the leader's `problems` and `impaired_nodes`, and does not cover the drain.
Its controls are `HolderThatReachesNoOtherHolderIsNeverReportedAsHealthy` and `ReachableHolderIsNeverReportedAsUnhealthy`.
