# PC2: one tenant's stage state stopped every tenant

**Found by.** A model tester.

**Symptom.** 30 live taps saw a port scan. Their checkpoints filled the ingress logs to 126%, and all tenants stalled for good.

**Cause.** The state reserve passes from stream to stream, and a live stream never ends, so one after another grew into it. Above the
capacity only the reserve's user got a chunk, and at its limit not even the empty chunks that let flows time out.

**Fix.** The reserve's user stops at 120%. The space above is for one chunk at a time of a tenant that retains little, and for empty
chunks. `status` names the tenant.

**Failed.** With 120% for every stream, `SharedHolderTest` on three nodes stopped for good in 14 of 60 runs with other seeds, against 1 before.
A stream that retains over an eighth of the capacity therefore still goes on to 126%, which gives 2 of 60.

**Rejected.** Keeping the reserve with one stream until it has freed its state: a tap that disconnects would then stop the others for a day.

**Limit.** The tenant's own streams wait until flows time out. If all of them have more packets waiting, they need `stream close` or a
larger log, as in [EC16](ec16-large-state-fills-log.md).

**Test.** `BlockedSpaceTest.StateOfOpenStreamsLeavesSpaceForOtherTenantsAndForEmptyChunks`.
