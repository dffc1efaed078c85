# AN19d: DNS answers without sections are missed

**Found by.** A model tester.

**Symptom.** Of 20 answers to updates, 8 had events.

**Cause.** After 8 datagrams, a response without records was forwarded only if it had an error code.

**Fix.** Every datagram with the header of a DNS response is forwarded.

**Test.** `PayloadFilter.ForwardsALateDnsResponseWithoutRecords`.
