# QT3: one tenant's stage state stalled a tenant of medium size (partly fixed)

**Found by** a model tester, as a rest of [PC2](bug-pc2-state-of-one-tenant-fills-log.md).

**Symptom.** Beside 30 open streams with a port scan, 44 of another tenant's 60 streams stalled for over 10 s. `status` blamed both tenants.

**Cause.** Only a tenant below 1/32 of the capacity passed a full log, although a larger one whose state is already stored needs only
room for its chunks in flight.

**Fix.** A small stream of a tenant that retains at most half of the largest tenant's state passes too, with one chunk in flight. `status`
names only the tenants above that half. In the tester's scenario, the longest stall fell from 85 s to 1.8 s.

**Still open.** A stream that retains over 1/32 of the capacity, or a tenant that grows by over 3% of it, still waits.

**Rejected: a share of state per tenant.** State shrinks only with more input, and ingress cannot know whether a chunk adds state or
ends flows. A tenant whose state peaks between its share and the capacity finishes today; with a share it would stop for good, beside free
space. Letting larger streams pass would spend the reserve that lets one stream finish.

**Tests.** `BlockedSpaceTest.StateOfOpenStreamsLeavesSpaceForTheSmallStreamsOfAMediumTenant`. For the rest,
`StateOfOpenStreamsLeavesAnotherTenantItsShare`, whose last check is expected to fail.
