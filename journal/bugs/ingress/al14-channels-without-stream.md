# AL14: channels without a stream take unbounded ingress memory

**Found by.** A model tester.

**Symptom.** 20 links with 100,000 unused channels each took 914 MiB.

**Cause.** Channels were limited per link, links not at all, and admission sees only streams.

**Fix.** A client's channel is pending until ingress gives it a stream, also after a busy reply. A tenant has at most 120,000 per
shard, and all together 480,000. The link that exceeds this closes with the reason. There is no timeout, because the protocol
lets a client open a channel long before it uses it.

**Tests.** `TenantLimitsTest.PendingChannelsAreLimitedOverAllLinks`, and `AdmittedChannelsAreNotPending` as its control.
