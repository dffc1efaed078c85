# ZA4: an inner IP length of 0 was not decoded in some tunnels

**Found by** a model tester. A regression of the fix of [YE4b](ye4b-quic-on-a-tunnel-port.md), which had accepted it as a cost.

**Symptom.** A packet from segmentation offload in MPLS, LISP, Teredo or a Juniper mirror counted in the outer UDP flow, and its events were lost.

**Cause.** The length check took the whole packet for a trailer.

**Fix.** A length of 0 fits the datagram, as it does in the IP decoders.

**Cost.** One more of the 65,536 lengths of random bytes passes. By calculation from YE4b's table, that is about 0.03 false flows in a million packets on the worst port.

**Test.** `Encapsulation.DecodesAnOffloadedPacketInAnUnmarkedTunnel` fails without the fix.
