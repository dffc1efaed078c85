# EE27: beyond 16 flows with equal endpoints, directions split

**Found by.** A model's review of the manual.

**Symptom.** If the two directions had different VLAN tags, each further connection was two flows.

**Cause.** Flows beyond a group's 16 were found by their exact key alone.

**Fix.** They are in an ordered index by identifiers and expected sequence number, whose neighbors are ranked like a group's
members. The property test of the snapshots found a use after free in the first version, which removed a flow after its
numbers had changed.

**Roles are marked.** Without a SYN or a known protocol, no rule can find the client. Let A connect to B, or B to A, with the same ports and
initial numbers, and let both connections then carry the same bytes. The captures after the handshake are equal, and the right answers are
opposite. Such a flow has `flow.inferred_roles`: 70 of the 726 flows in the public captures. `is_midstream` was no such mark, because it
lacks UDP and includes flows whose content decides.

**Tests.** `FlowTable.JoinsTheDirectionsOfMoreConnectionsThanAGroupHolds`, `LateDetection.MarksRolesThatNeitherAHandshakeNorTheContentShows`;
`KnownIssue.ServerOfAnUnknownProtocolIsFoundWithoutTheHandshake`.
