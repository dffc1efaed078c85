# QA5: further errors with keep-alives and reused ports

**Found by** a model tester, with a model of two endpoints and with real Linux traffic. The first two rows are regressions of RZ5b and RZ5c.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One flow had two connections after a keep-alive with a zero byte | It did not start its direction, so the next SYN did | It starts the direction after its byte |
| A repeated SYN counted in the previous attempt | Releasing early segments made new candidates, which the current packet did not judge | Once the next connection waits, each later segment takes the whole path again |
| A refusal that preceded its SYN was a flow of its own, and took the next connection's replies | A RST recorded no acknowledgment, and started no direction | It does the first; a SYN-ACK or a refusal for another SYN is a new connection |
| A lagging zero keep-alive was payload or a gap | The peer's later acknowledgments had moved the position | Zeros before a direction's start are data only at the acknowledged position |
| Requests had the next connection's response | Linux can start that connection within the numbers that the last one still acknowledges | A segment that continues its own direction exactly is the old connection's |
| A copy of a lagging SYN split a connection that was reset | Any second SYN after a close was new | Not while the acknowledged data is still to come |
| A garbage byte hid the next request | It became the start of the method | A single first byte is dropped before an unmistakable request |

**A first byte.** Taking every first segment of one byte without PSH for a keep-alive lost real data in two existing tests. No rule can be
right: a sender whose next number is N + 1 sends a keep-alive with any byte at N, one whose next number is N sends the same segment as data,
and both get the acknowledgment N + 1. So the direction has `inferred_first_byte`, unless an earlier packet has shown its position.
Tests: `LateDetection.MarksAFirstByteThatMayBeAKeepAlive`; `KnownIssue.NonzeroKeepAliveAtTheStartOfACaptureIsNoPayload`.

**A long lag.** The next connection first waited only 1 s for the other direction, but the clocks of merged captures differ by more. It now
waits 30 s, as a closed flow does, and so does a SYN that only the peer's old packets contradict. A one-way capture pays for that: its events
on reused ports can come up to 60 s late. The wait is still 1 s while flows hold 1/8 of the state limit, and ends at the flow limit. That was first
tested only at the waiting flow's next packet, and a model tester showed that finished uploads then evicted other flows (UA5,
`SegmentsThatWaitOnReusedPortsEvictNoFlow`).
Tests: `TcpConnection.LongLagOnReusedPorts*` and `LagOfSeconds*`.

The tester's model then showed three more errors with short lags. A lagging copy of a SYN started the next connection; the first copy of a SYN
stayed in the old flow if that flow's close came between the copies; and in a one-way capture, a lone SYN-ACK joined the previous flow. Of its
20,000 cases, those with a wrong packet or flow count fell from 309 to 121; with a lag of 3 s, from 2,304 to 120 of 5,000. The rest that was
examined are refusals and resets that a lagging SYN meets, or of which the capture has nothing else.
Tests: `RepeatedSynsStayInTheirConnections*` and `EachSynAckForAnotherSyn*`.

No bound can be enough. Until the lagging packet comes, the capture equals a one-way capture, whose flow event must be written at some time
and cannot be withdrawn: `KnownIssue.LagOfAMinuteOnReusedPorts*`. A copy of a refused SYN that lags equals a retry with the same number.
The limit of 1,024 segments has no such proof. Keeping the old connection as a second flow of its group would lift it, but was not tried: a
lagging SYN fits neither flow's numbers, so it needs a second set of the rules above.

**Tests.** `TcpConnection.KeepAliveAtTheStartOfACaptureBelongsToItsOwnConnection` and the five tests after it, `LaggingCopyOfASyn*`, and
`LateDetection.BodyAtTheStartOfACaptureHidesNoLaterRequest`.
