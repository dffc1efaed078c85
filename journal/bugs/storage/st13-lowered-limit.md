# ST13: a lowered limit could deadlock the log

**Found by** a model tester. Sinks whose entries took 77% to 80% of a lowered `log.limit_bytes` stayed full for good.

**Cause.** The limit was raised only above 80%, but cursors and trims need room below 77%. An ingress checkpoint can
need 15% more.

**Fix.** Segment labels store the limit. A lower one takes effect only as far as the entries stay within the capacity.
An unchanged limit is raised only if no release entry fits. Raising whenever the capacity is exceeded would have let
every restart after a failover exceed the configured size.

**Cost.** The first start on a log of an earlier release does not know the previous limit, and may exceed it by up to a
third.

**Tests.** `LogStoreTest.LoweredLimitLeavesTheWholeReserveForReleases`, `.UnchangedLimitStaysForALogAboveItsCapacity`.
