# AL2: one tenant's paused readers stop the sink for every tenant

**Found by.** A model tester.

**Symptom.** With 100 readers per sink that granted no credit, no tenant got a result, and `status` blamed the log.

**Cause.** Readers and replication share the output reserve. Each link was bounded, but not their sum.

**Fix.** Readers get at most half of the reserve and one tenant half of that, and they stop at its last quarter. When a tenant has
no room left, its readers that have taken nothing for 3 s are closed with the reason, and `status` names the tenant. A separate
reserve for readers would not have separated the tenants.

**Cost.** A paused reader may have to reconnect. One tenant's readers hold at most 15 MB per sink node by default.

**Tests.** `TenantLimitsTest.PausedReadersLeaveOutputMemoryToOthersAndAreClosed`, and `OnePausedReaderKeepsItsLink` as its control.
