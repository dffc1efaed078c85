# A complete capture lost statuses if one direction lagged

**Found by** a model tester.

**Symptom.** After a pipelined HEAD or a refused `Expect`, later requests had no status.

**Cause.** If an announced body looks like a message and the other direction has not arrived, the parser notes a
possible loss. Nothing withdrew it.

**Fix.** The message records that this assumption is its only loss. The matcher withdraws it when the previous request
proves to be HEAD, or the previous response acknowledges exactly the bytes before the request.

The opposite case remained: the body was sent, and was itself a response. A response now has the position where its body ends. When its
request proves not to be HEAD, the matcher drops the messages before that position, and one that starts exactly there follows no loss.

**Tests.** `HttpPairing.BodyThatIsAResponseCostsNoStatusIfTheRequestsLag`, `BodyThatSwallowsTheNextResponseGivesNoWrongStatus`;
`HttpPairing.KeepsStatusesAfterAPipelinedHead*`; `PacketLoss.ALaggingDirectionChangesNoHttpValue`, which also
passed with 3,000 seeds.
