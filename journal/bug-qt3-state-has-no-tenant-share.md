# QT3: one tenant's stage state still stalls a tenant of medium size (open)

**Found by** a model tester, as a rest of [PC2](bug-pc2-state-of-one-tenant-fills-log.md).

**Symptom.** Beside 30 open streams with a port scan, 44 of another tenant's 60 streams stalled for over 10 s. `status` blamed both tenants.

**Cause.** Nothing limits a tenant's state to a share of the log, and only a tenant below 1/32 of the capacity passes a full one.

**Fix.** Only the blame: `status` names the tenants that have at least half the state of the largest.

**Not built.** A share that applies without a backlog, beyond which only the tenant's largest stream may claim the state reserve. That
keeps files finishing. It is not enough by itself: a stream needs 32 times its retained bytes to be free, so the other tenant's streams
would still take turns at the one reserve.

**Test.** `BlockedSpaceTest.StateOfOpenStreamsLeavesAnotherTenantItsShare`, whose last check is expected to fail.
