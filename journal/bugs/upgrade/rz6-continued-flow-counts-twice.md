# RZ6: a flow that an upgrade continued counted its packets twice

**Found by** a model tester.

**Symptom.** 0.2.0 ended a flow at an ignored SYN-ACK. The replay after the upgrade did not, and its `flow` event had the same
`flow_id` and all packets again: 11 packets in the results for 7 in the capture.

**Cause.** The sink matched `flow` events as a whole, by their last packet. That also dropped packets if the replay ended the
longer flow before the first new result, and repeated some if only the new code split a flow.

**Fix.** Only an event with the same first and last packet is the same event. Stored ones without such a match stay in
`CountedPackets`, and are subtracted from the replay's events of that connection whose offsets overlap theirs. An event with
nothing left is omitted. The rest has `flow.excluded_flow_ids` and no hash, and it and the events of its packets get an identifier
that has not ended. A stored alert of the earlier part suppresses that of the whole flow.

**Rejected.** Telling `reassembly` where the old release ended its flows would give true hashes for both parts. But the sink would
have to read all stored results before the route attaches, and the new code would repeat the old code's wrong splits and lose
the events across them. Refusing such an upgrade is impossible, because only the replay shows the difference.

**Failed attempt.** Stored events of other VLANs must count, because the directions of a connection can have different tags. The
first version skipped one only if it was concurrent with another, and the property test showed a mirror's one-packet flows being
subtracted from the wrong copy. Equal counts now mark a copy too. If only one copy was split, the sum of the copies is exact, but
the other copy can lose the packets.

**Cost.** About 130 bytes of checkpoint for each such flow, until it ends.

**Tests.** `ReplayComparisonTest.EachPacketCountsOnceIfTheReplayEndsFlowsElsewhere` (200 seeds),
`EventReconcilerTest.ContinuedFlowRepeatsNoAlertOrPacketOfEitherDirectionsVlan`, and `test_continued_flow_upgrade.py` with data
that 0.2.0 wrote.
