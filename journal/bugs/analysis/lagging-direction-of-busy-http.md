# A direction that lagged by 50 ms lost the statuses of a busy connection

**Found by** a model tester, as a lead for HTTP/2 with a lagging client.

**Symptom.** Of 1,500 exchanges 30 µs apart, 256 or none had a status. HTTP/1 and a lagging server had the same bug.

**Cause.** Only 256 messages waited for a half that the capture lacked so far, however recent they were.

**Fix.** A message waits beyond that count for 1 s, up to 8 MiB per queue. That memory must not stop a flow's decoding, as in RD5, so at
`max_buffered_bytes` the queues are first trimmed to 256.

**Failed attempt.** With 1 s for every flow, `Http2.RequestsOfAOneWayCaptureDoNotAllWaitForItsEnd` failed: all events of a short one-way
capture waited. The time is 0.5 s until both directions have had payload; `dumpcap` writes an interface's packets in batches of 0.25 s.

**SE5.** A model tester showed the bug with `dumpcap` on two interfaces, and that the connection never recovered: dropping a response gave up
the pairing by order, although no byte was lost. Dropped responses are now counted, as released requests were, so only their own statuses
are missing (`PacketLoss.ResponsesThatWaitTooLongCostOnlyTheirOwnStatuses`).

**UA4.** The first trimming shared the eviction's target of 7/8 of the limit, and a model tester showed that it then stopped thousands of flows
whose state had fitted before. Decoding now stops only if the trimmed state still exceeds the limit. A set of the large flows avoids a scan of all.

**UA10.** The same tester found two more statuses that a lagging server cost. A long poll's age passed for the lag, so the age of the 257th
request now decides (`Http2.LongPollKeepsItsStatusWhileTheServerLags`). And a ClientHello before the response to its CONNECT ended the HTTP
analyzer, which now stays until that response (`LateDetection.ConnectHasItsStatusIfTheTunneledBytesPrecedeIt`). In a one-way capture, the
CONNECT's event therefore comes at the flow's end, like that of any request.

**VA1.** A model tester showed that 29,000 such one-way tunnels filled the state, which stopped other flows. Trimming now ends their wait too
(`DecodeStage.TunnelsWithoutAResponseStopNoDecoding`).

**Tests.** `PacketLoss.LaggingDirectionOfABusyConnectionLosesNoStatus` and `MessagesThatWaitForALaggingDirectionStopNoDecoding`.
