# The records of deletions filled a sink without unread results

**Found by** a model tester: eleven tenants, one after another, filled 8 MiB logs with 4,096 partitions.

**Cause.** Each tenant kept one entry per partition for good, and an entry is charged 256 bytes beyond its content.

**Fix.** About 40 tenants share an entry, so each takes 16 bytes and its name.

**Rejected.** One merged deletion for all old tenants. It cannot say whose results it covers, so readers would get false
notices, which stop an exporter.

**Cost.** A deletion writes up to 1 KiB.

**Open.** The space of a former tenant is about a tenth, but is still never freed. A former tenant can return with any cursor, and
whether it has missed a result depends on its own last deleted index in that partition. So an exact notice needs that state; without it,
the sink either hides a loss or stops complete exports. Both are worse than a log that needs a higher limit after thousands of tenants.

**Tests.** `MissingResultsTest.DeletionsOfManyTenantsShareEntries`; `SinkKnownIssue.FormerTenantTakesNoLogSpace` is expected to fail.
