# UC4: the small streams of medium tenants took the state reserve

**Found by** a model tester. It was a regression of an attempt at [QT3](qt3-state-has-no-tenant-share.md).

**Symptom.** Without a fault, 58 of 60 finite streams of four tenants stopped for good, with the ingress logs at 123%.

**Cause.** Each medium tenant could grow to half of the largest one's state, so two took the space that lets one stream finish.

**Fix.** The attempt was undone.

**Test.** `BlockedSpaceTest.SmallStreamsOfMediumTenantsLeaveTheReserve`.
