# After an upgrade, one `flow_id` named two connections

**Found by** a model tester.

**Symptom.** In a stream that was open during an upgrade from 0.2.0, 16 flows had their `http` event under one `flow_id`
and their `flow` event under their neighbor's.

**Cause.** `flow_id` is a serial number. The old release took a stray SYN-ACK for a flow and the replay did not, so all later
numbers differed. The sink matched the events, but ignored their identifiers.

**Fix.** Each matched event pairs the replay's identifier with the stored one, and the sink writes the stored one into that
flow's later events. An unpaired flow whose identifier another stored flow has gets bit 50 inverted, which no serial number
reaches. The pairs are in the checkpoint until their flows end; equal ones are dropped at once.

**Rejected without building.** Skipping serial numbers when an old snapshot loads misses streams without a checkpoint, and
gives each open flow two identifiers. Adding an offset to all later flows would make the sink edit the stream forever.

**Second fix.** Pairing by matched events alone gave a flow two identifiers if the new code wrote its stored event only later. A
flow without a pair now takes the identifier of a stored flow with its endpoints, VLAN and tunnel that has no pair and has not ended.

**Limits.** Plugins and rules see the untranslated identifier.

**Cost.** About 33 bytes of checkpoint for each renumbered flow. The sink scans the stream's lines while it has one, or a stored
flow that the replay lacks. Speed was not measured.

**Tests.** `ReplayComparisonTest.EachFlowKeepsOneIdentifierIfTheReplayNumbersThemDifferently`,
`FlowWhoseStoredEventIsReplayedLaterKeepsOneIdentifier`, `EventReconcilerTest.SnapshotHasAFlowIdentifierUntilItsFlowEnds`.
