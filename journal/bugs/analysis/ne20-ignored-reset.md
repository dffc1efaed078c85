# NE20: an ignored RST splits the flow

**Found by.** A model tester.

**Symptom.** After an out-of-window RST, the next pause of 30 s ended the flow.

**Cause.** The closed state followed from the union of all flags.

**Fix.** It is now state of its own. A RST outside the window does not set it, and data that is sent and acknowledged after a
RST clears it. Data beyond a FIN withdraws that FIN.

**Test.** `TcpConnection.AcknowledgedDataAfterAResetKeepsTheFlowOpen` and `StraySegmentAtAnyIndexChangesNoPayloadOrGap`.
