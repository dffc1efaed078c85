# QA1: an upgrade counted packets twice if flows on reused ports overlapped

**Found by** a model tester, as a conflict between the fixes of RZ5c and RZ6. No release had this bug.

**Symptom.** 26 packets in the results for 20 in the capture, and two `flow` events with one `flow_id`.

**Cause.** RZ6 assumed that the flows of one port pair follow each other. Since RZ5c, a lagging direction makes them overlap. So equal
offsets did not mean equal packets, and the rest of a stored flow's counts was dropped although a later flow had those packets. The
knowledge that a stored flow had ended was dropped with it.

**Fix.** Equal events need equal packet counts, and every rest is kept. `FlowIdMap` itself knows when each stored flow ended. Events of its
packets may share its identifier, a new `flow` event never does, and an open stored flow passes to the next flow of the stages if its first
one writes no `flow` event.

**Test.** `EventReconcilerTest.OverlappingFlowsOnReusedPortsRepeatNoPacketOrIdentifier`. The tester's random upgrades, with 2,400 port pairs each
and crashes afterwards, had no wrong total and no repeated or unfinished identifier in six runs.
