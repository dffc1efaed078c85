# AL17: one tenant's unused link credit stalls every tap

**Found by.** A model tester.

**Symptom.** With 120 links that kept their credit, another tenant could not even send OpenStream, and `status` showed nothing.

**Cause.** Any link could get the last of the input reserve, and keep it for ever.

**Fix.** A tenant's promised credit lowers the room for its next grants, so it gets at most two thirds, and all clients eight
ninths. A client's link that neither uses nor returns credit for 3 s while others wait is closed, and `status` names the tenant.

**Cost.** A sole tenant has a third less credit in flight. Received data that waits does not count.

**Test.** `TenantLimitsTest.UnusedCreditLeavesInputMemoryToOthersAndIsTakenBack`.
