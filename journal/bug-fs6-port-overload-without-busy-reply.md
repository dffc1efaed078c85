# FS6: overloaded ports cause no busy reply

**Found by.** A model tester.

**Symptom.** At twice the capacity of the decode ports no tap got a busy reply, and another tenant waited 15 to 21 s.

**Cause.** The backlog counted only while a stage's CPU was saturated or its delay was above the threshold, which flow control
prevents. Sink ports had no signal either. On slow ingress ports, flow control kept the log's delay below its threshold too.

**Fix.** The backlog of paced streams is a shortage whatever its cause, once it has been above its target for 4 s. Bulk transfers,
the largest single backlog, and what arrived after a stream's latest result are left out, because none shows a lack of capacity.
A log delay of 20 ms for 4 s, while chunks also queue at their taps, is a shortage too. The established streams of a tenant
below its share are no longer refused.

**Failed.** Capping each backlog by the established rate: a surge establishes little, so the signal vanished while the backlog grew.

**Cost.** With two ingress nodes of 60 Mb/s, the simulated overload now delivers 25 instead of 39 Mb/s, and the other tenant's p99
is 1.2 instead of 2.1 s. Probably taps send the bytes of refused chunks, because they hold them back for only 80 ms. Changing
the queue's target did not matter.

**Open.** With saturated sink ports the surge is refused, but the other tenant still waited 12 to 19 s in the simulator, largely for the
consumer's link. With sink ports of 5 Mb/s the throughput collapses, and both tenants are refused (`OverloadKnownIssue`).
A tenant below its share can still get busy replies for its new streams, for up to 4 s.

**Tests.** `OverloadTest.SurgeBeyond*`. `AdmissionTest.BulkTransfersThatEachFillOneCoreAreNoOverload` is their control.
