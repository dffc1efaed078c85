# EE27: beyond 16 flows with equal endpoints, directions split

**Found by.** A model's review of the manual.

**Symptom.** If the two directions had different VLAN tags, each further connection was two flows.

**Cause.** Flows beyond a group's 16 were found by their exact key alone.

**Fix.** They are in an ordered index by identifiers and expected sequence number, whose neighbors are ranked like a group's
members. The property test of the snapshots found a use after free in the first version, which removed a flow after its
numbers had changed.

**No fix is possible** for the roles of a flow without a SYN or a known protocol: two connections that were opened from
opposite ends can have the same later packets. `is_midstream` marks such TCP flows.

**Test.** `FlowTable.JoinsTheDirectionsOfMoreConnectionsThanAGroupHolds`.
