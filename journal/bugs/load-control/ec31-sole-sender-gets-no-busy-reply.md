# A shard's only sender gets no busy reply

**Found by** a model's review of P4. **Open**; no fix was attempted.

A stream of 16 Mb/s into ingress ports of 10 Mb/s falls behind at its tap without a busy reply. Flow control slows it, and nothing is dropped.
Ingress [cannot tell it from a file transfer](ec25-new-streams-wait-without-limit.md), which always sends as fast as it may, and a refusal would help no other stream.

**Test.** `LoadKnownIssue.SoleSenderAboveTheIngressPortRateGetsABusyReply` is expected to fail.
