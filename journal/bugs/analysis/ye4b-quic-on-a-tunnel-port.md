# YE4b: QUIC on a tunnel's port invented flows (partly open)

**Found by** a model tester.

**Symptom.** If a QUIC client had a tunnel's port, some packets became flows between random addresses, and their real flow lacked them.

**Cause.** The length check for tunnels without fixed header bits read the inner payload, which is cleared for ICMP, and it allowed any shorter packet. VXLAN-GPE and L2TP had no such check.

**Fix.** The inner IP header's length must fit the datagram: exactly beside a port below 1024, and otherwise with up to 32 more bytes, or any number after HP ERM's EtherType.
VXLAN-GPE's next protocol needs zeros in the reserved bytes. L2TP's length field, whose flag is QUIC's fixed bit, must fit.

False flows in a million random 1,200-byte packets from port 443:

| Client port | 3544 | 30030 | 4341 | 4790 | 6635 | 1701 | 4754 | 4789, 48879 | The other 6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2,017 | 522 | 508 | 244 | 13 | 13 | 2 | 1 | 0 |
| After | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 1 | 0 |

**Cost.** A real tunnel packet that fails these checks counts in its outer flow. So did an inner length of 0 from segmentation offload, until [ZA4](za4-offloaded-packet-in-a-tunnel.md).
The results of the 61 public captures are unchanged.

**Open.** About one in a million encrypted packets has the EtherType and IP version of a VXLAN or GRE packet. A length check was not tried there, because mirrors cut their inner packets.
Beside a port above 1023, about as many fit the 32 bytes by calculation. A stateless decoder cannot exclude either; it would need the outer flow's history.

**Tests.** `Encapsulation.KeepsQuicToAClientOnATunnelPortAsUdp`, `RequiresAFittingLengthInAnUnmarkedTunnel` and `KeepsL2tpWithAWrongLengthAsUdp` fail without the fix.
`KnownIssue.EncryptedDatagramThatLooksLikeVxlanStaysInItsFlow` is expected to fail.
