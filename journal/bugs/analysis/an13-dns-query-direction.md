# A reverse DNS query had the other host's address

**Found by** a model tester.

**Symptom.** If two hosts queried each other from port 53 to port 53, the second host's query had the first host's
`src_ip`.

**Cause.** Events had the roles of their flow.

**Fix.** A DNS datagram's direction and QR bit give its client, unless the flow has a multicast or broadcast address.

**Tests.** `DecodeStage.GivesEachDnsDatagramItsOwnClient`.
