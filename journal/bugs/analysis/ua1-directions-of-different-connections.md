# UA1: after an unanswered SYN, each request had the next connection's status

**Found by** a model tester, as a regression of RZ5c.

**Symptom.** On reused ports with a client that lagged by 3 ms, 26 of 29 statuses were wrong and unmarked.

**Cause.** A direction that had not started took any SYN or SYN-ACK. The directions were then one connection apart, and each new SYN kept them so.

**Fix.** A SYN and a SYN-ACK that does not acknowledge it are not of one connection; the later one waits like a SYN with another number. A flow
keeps its SYN-ACK's acknowledgment number until the client appears, because later acknowledgments move the client's position; a client's segment from
before that number is stray. Generated captures
can have a wrong number there, so a client that continues after its SYN and acknowledges the SYN-ACK keeps the connection whole.

**Failed attempt.** That exception first held for any acknowledgment. The property test showed that a lagging client of the previous
connection then joined the directions wrongly again.

**Limit.** If the lag spans a whole connection, the later ones can be a flow for each direction, without statuses, until a pause exceeds the lag.
[That has since been fixed](ua1b-connections-that-one-direction-lacks.md).

**Cost.** 260 bytes for a flow that has only a server.

**Tests.** `TcpConnection.IncompleteHandshakeJoinsNoDirectionsOfDifferentConnections` and `SynAckWithAWrongAcknowledgment*`.
