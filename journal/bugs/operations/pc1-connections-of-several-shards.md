# PC1: one tenant took every connection of a node with several shards

**Found by.** A model tester.

**Symptom.** With four shards, a tenant's idle connections left none for another tenant, which the error and `status` then blamed.

**Cause.** The descriptors belong to the process, but a tenant's connections were counted per shard. Each further shard gave it 16/17 of
what the previous one had left. The other limits per tenant are on resources of one shard.

**Fix.** The shards of a process share one counter per tenant. `status` names a limit once per node.

**Test.** `TenantAccounts.ConnectionsOfAllShardsCountAgainstOneLimit`.
