# XT6: a mirror whose first packets were of two lookups repeated every UDP event

**Found by** a model tester, who also saw repeats after a step of the capture's clock.

**Symptom.** With fixed ports, a query in VLAN 10 and then an earlier lookup's answer in the VLANs 20 and 10 made every event of those ports come twice,
until the flows ended. A step of the clock beyond the UDP timeout ends the flows, and their successors can start that way. Steps of
-3,600, -100, -5, 5 and 30 s repeated nothing.

**Cause.** The first reply joins a flow whatever its VLAN, because directions can be tagged differently. So each flow had one direction of each VLAN, and both
had started in VLAN 10. The filter knows only a flow's first VLAN, and took the copies for retransmissions.

**Fix.** The filter also tells flows apart by the end that has sent their first datagram. Crossed flows differ in that.
It is in a bit of the flow's description and one of the filter's entry that were always 0, so the snapshot's version and size are unchanged.

**Not changed.** The flows stay crossed: each has all packets once, and the `vlan` of its first packet, which is 10 for both. Moving a direction to another flow in `reassembly`
was not tried, because the same packets are two connections whose directions are tagged differently.

**Cost.** A retransmission within 1 s counts as a copy if its direction has meanwhile moved to a flow that started at the other end, as after an eviction or
within a mirror's first packets. In 500 seeded captures of 1 to 3 VLANs, with a late start and a third of the lookups retransmitted after 0.3 s, repeated events fell from 435 (24 captures) to 0.
24 retransmissions (12 captures, of which 2 had been right) lost their event, and every message still has one. A shorter delay for such flows would keep those events, but would
repeat all events of crossed flows from two taps whose clocks differ by more, so it was not built.
Crossed flows that are open at the upgrade still repeat events, as in 0.2.0. A step of 1 s or more between a datagram and its copy makes that a retransmission, by the documented limit.

**Tests.** `Pipeline.MirrorWhoseFirstPacketsAreOfTwoLookupsRepeatsNoEvent`, `Pipeline.MirrorRepeatsNoEventAfterAClockStep`.
