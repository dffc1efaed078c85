# FO7: a restarted holder that no peer can connect to stays unreported (open)

**Found by** a model tester.

**Symptom.** One of three ingress or sink nodes returned from a SIGTERM under light load, with inbound connections to its `network.bind` ports dropped. It held no partition, and `status`
exited 0 in each of 25 and 45 polls. Only `POST /controller/status` showed `slow_pairs` with both peers. After a kill of another node of the role, all 32 partitions were unavailable, and the message
did not name the unreachable node. That breaks P3, and repeated in 4 of 4 runs. 0.2.0 was not run.

**Cause.** Probes only connect outwards, as in [FO3](bug-fo3-unreachable-holder-passes-its-probe.md). Both ends therefore pass `PairHealth::finish_examination`, and each pair of the node becomes
`kStalled` before the node is impaired. `status` ignores slow pairs, even if a node has no usable peer, and `Layout::choose_backup` finds no backup. In the simulator, 3 and 32 partitions gave this
outcome, and 6 and 12 that of FO3, whether connections were dropped or refused.

**No fix was tried.** A change of the control plane was too risky directly before the release. A plausible one: the inbound probe of FO3, and a problem in `Controller::list_problems` for
each node whose pairs with all other healthy nodes of its role are stalled.

**Test.** `UnreachableHolderIsReportedBeforeTheNextFailure` is expected to fail for both roles. Its control is `ReachableHolderCoversTheNextFailure`.
