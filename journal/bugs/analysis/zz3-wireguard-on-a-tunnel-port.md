# ZZ3: WireGuard on a tunnel's port gave flows that do not exist

**Found by** a model tester, as a regression of the fix of [ZA4](za4-offloaded-packet-in-a-tunnel.md). 0.2.0 has it too.

**Symptom.** 20,000 packets of one session to the port of LISP, MPLS or a Juniper mirror gave 6 to 20 flows.

**Cause.** WireGuard's 64-bit little-endian counter lies where the inner IP header would start. Its high bytes are 0, so they passed as the length of segmentation offload. ZA4's estimate had assumed random bytes.

**Fix.** The length 0 counts only if bytes 4 to 7 are not all 0. An offloaded IPv4 packet has an identification or DF, and an IPv6 packet a hop limit.

**Cost.** An offloaded IPv4 packet without DF whose identification is 0 counts in its outer flow.

**Test.** `Encapsulation.KeepsWireGuardOnATunnelPortAsUdp` fails without the fix.
