# AL18: repeated OpenStream requests hang an ingress node

**Found by.** A model tester.

**Symptom.** 45,000 queued requests for a name with 2,000 generations blocked the shard until it was declared down.

**Cause.** A session handled all of its queued items in one iteration of the loop, and each built a reply of 30 kB.

**Fix.** A tenant's requests have a budget per iteration, over all of its links: 512 requests, 16 ms or 128 KiB of replies. The rest
wait in order. A client that does not read its replies then reaches the limit of queued control messages, which now also applies
to a tenant's sum. An index of tombstones by name would only have made each request cheaper.

**Cost.** A tenant that keeps asking lengthens each iteration by up to about 16 ms.

**Tests.** `TenantLimitsTest.QueuedRequestsYieldTheLoopAndAreAllAnswered`, `UnreadControlMessagesAreLimitedOverAllLinks`.
