# AL13: one tenant can use up the cluster's consumers

**Found by.** A model tester.

**Symptom.** The first `export` of another tenant, and of the administrator, exited 65.

**Cause.** There was one limit for all.

**Fix.** Administrators and tenants have 1,000 each, and a tenant gets only a share of the unused ones.

**Test.** `ConsumerLimitTest`.
