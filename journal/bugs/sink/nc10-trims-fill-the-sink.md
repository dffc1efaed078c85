# The records of deletions filled a sink without unread results

**Found by** a model tester: eleven tenants, one after another, filled 8 MiB logs with 4,096 partitions.

**Cause.** Each tenant kept one entry per partition for good, and an entry is charged 256 bytes beyond its content.

**Fix.** About 40 tenants share an entry, so each takes 16 bytes and its name.

**Rejected.** One merged deletion for all old tenants. It cannot say whose results it covers, so readers would get false
notices, which stop an exporter.

**Cost.** A deletion writes up to 1 KiB.

**Open.** The space of a former tenant is about a tenth, but is still never freed.

**No exact fix is possible.** A tenant can return at any time with a stored cursor, and must be told if and only if a result above it was deleted. Let each of n tenants read up to a cursor in a
partition, let any subset of them get one more result, and delete everything. Each of the 2^n subsets needs other notices, so the sink needs at least n bits per partition, for good. Tenants are not
registered, so nothing says that one will not return. Without that state the sink either hides a loss or stops complete exports. Both are worse than a log that needs a higher limit after thousands of
tenants that have each used every partition. Replacing the name by a hash would pass the test and free almost nothing.

**Tests.** `MissingResultsTest.DeletionsOfManyTenantsShareEntries`; `SinkKnownIssue.FormerTenantTakesNoLogSpace` is expected to fail.
