# QT3: one tenant's stage state still stalls a tenant of medium size

**Found by** a model tester, as a rest of [PC2](pc2-state-of-one-tenant-fills-log.md).

**Symptom.** Beside 30 open streams with a port scan, 44 of another tenant's 60 streams stalled for over 10 s. `status` blamed both tenants.

**Cause.** Nothing limits a tenant's state to a share of the log, and only a tenant below 1/32 of the capacity passes a full one.

**Fix.** A tenant's state at its last ordinary admission is reserved, if it is below a third of the capacity. In a full log the tenant passes, one chunk per stream at a time, until it
has grown by 1/32 of the capacity beyond that. This bounds what the failed attempt left unbounded. `status` names the tenants that have at least half the state of the largest.

**Failed attempt.** The small streams of a tenant with at most half of the largest tenant's state passed a full log too. The longest stall fell from
85 s to 1.8 s, but such streams can grow, and then [no stream finished](uc4-medium-tenants-take-the-reserve.md). It was undone.

**Rejected: a share of state per tenant.** State shrinks only with more input, and ingress cannot know whether a chunk adds state or
ends flows. A tenant whose state peaks between its share and the capacity finishes today; with a share it would stop for good, beside free space.

**Test.** `BlockedSpaceTest.StateOfOpenStreamsLeavesAnotherTenantItsShare`.
