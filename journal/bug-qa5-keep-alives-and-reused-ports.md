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

**Failed attempt.** Taking every first segment of one byte without PSH for a keep-alive lost real data in two existing tests. A byte of
data and its acknowledgment are the same segments, so no fix is possible: `KnownIssue.NonzeroKeepAliveAtTheStartOfACaptureIsNoPayload`.

**Limits.** The wait for a lagging direction must end, because the capture may not have that direction: `KnownIssue.LongLagOnReusedPorts*`.
A copy of a refused SYN that lags equals a retry with the same number.

**Tests.** `TcpConnection.KeepAliveAtTheStartOfACaptureBelongsToItsOwnConnection` and the five tests after it, `LaggingCopyOfASyn*`, and
`LateDetection.BodyAtTheStartOfACaptureHidesNoLaterRequest`.
