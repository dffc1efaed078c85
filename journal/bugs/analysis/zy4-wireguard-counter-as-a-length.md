# ZY4: a WireGuard counter can pass as an inner IP length (open)

**Found by** a model tester, as the rest of [ZZ3](zz3-wireguard-on-a-tunnel-port.md). 0.2.0 has about twice as many false flows.

**Symptom.** With an MTU of 1,280 and a peer on the port of LISP, MPLS or a Juniper mirror, the 65,536 packets from counter 327,680 gave 37 to 48 false flows. An MTU of 1,420 gave none.

**Cause.** Bytes 2 and 3 of the little-endian counter are read as the IPv4 length, and then fit the datagram.

**Not attempted.** The decoder could exclude payloads that start like a WireGuard message. Each of the three preceding changes of this check had an unforeseen effect, and no time was left to test a fourth.

**Test.** `WireGuardCounterThatFitsTheDatagramStaysInItsFlow` is expected to fail; `KeepsWireGuardOnATunnelPortAsUdp` is its control.
