# FO7: a restarted holder that no peer can connect to stays unreported

**Found by** a model tester.

**Symptom.** One of three ingress or sink nodes returned from a SIGTERM under light load, with inbound connections to its `network.bind` ports dropped. It held no partition, and `status`
exited 0 in each of 25 and 45 polls. Only `POST /controller/status` showed `slow_pairs` with both peers. After a kill of another node of the role, all 32 partitions were unavailable, and the message
did not name the unreachable node. That breaks P3, and repeated in 4 of 4 runs. 0.2.0 was not run.

**Cause.** Probes only connect outwards, as in [FO3](fo3-unreachable-holder-passes-its-probe.md). Both ends therefore pass `PairHealth::finish_examination`, and each pair of the node becomes
`kStalled` before the node is impaired. `status` ignores slow pairs, even if a node has no usable peer, and `Layout::choose_backup` finds no backup. In the simulator, 3 and 32 partitions gave this
outcome, and 6 and 12 that of FO3, whether connections were dropped or refused.

**Fix.** `status` names an eligible node whose pairs with all other eligible nodes of its role are stalled. The probes are unchanged, so FO3 stays open. After the repair, the report lasts until one of those pairs is probed again.

**Test.** `UnreachableHolderIsReportedBeforeTheNextFailure` fails without the fix, for both roles. Its control is `ReachableHolderCoversTheNextFailure`.
