# RC3: after a link's round trip had risen, its streams never caught up

**Found by** a model tester, as a regression of the [fix for slow sink ports](fs6-port-overload-without-busy-reply.md#sink-ports).

**Symptom.** With 70 ms of added delay, rerouted streams lagged by 0.8 s more per second on idle ports. In the simulator even live traffic
got only 5.5 Mb/s.

**Cause.** Only an idle link could raise its base round trip, so the new distance counted as a queue for good. Each path's window then
stayed at its minimum of 96 KiB, as in 0.2.0. Excess traffic had one frame in flight, and the sink saw a replication queue.

**Fix.** If the lowest round trip of each second has been constant and over 10 ms above the base for 3 s, the link pauses its data frames and
sends a ping once none is in flight. If that is no faster, the delay is distance and becomes the base. The first fix stays, for a delay that is not constant: the pause of
excess traffic ignores the lowest delay of the last 5 to 10 s.

| Failed | Result |
| --- | --- |
| Resuming right after the ping | With large segments the ping arrived with the data behind it, and a link took its own queue for distance |
| Taking any drained sample as the base | Four links into a FIFO port took each other's queue for distance, and doubled it |
| A drain every 3 s while the delay is constant | In an overload of the sink's ports the mean stall rose from 6.8 to 7.7 s. The interval now doubles up to 24 s |

The tester's script then delivered all of its 60 Mb/s, with a lag of 0.3 s.

**Cost.** A link with a constant queue pauses for two round trips now and then.

**Limits.** One link cannot tell distance from a constant queue that many others keep at a FIFO port. With 20 such links the mean base was up to
40 ms higher, and did not drift in two simulated minutes. A rise under 10 ms is still corrected only while the link is idle.

**Tests.** `SlowNetworkTest.RoundTripThatRisesUnderLoadGivesTheRateOfANewLink` and `ExcessTrafficContinuesAfterTheRoundTripHasRisen`.
`ConstantQueueAtAPortIsNotTakenForDistance` is their control.
