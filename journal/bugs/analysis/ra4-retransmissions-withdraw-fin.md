# Two retransmissions withdrew a real FIN

**Found by** a model tester.

**Symptom.** With over 4 MiB in flight and two retransmissions after the FIN, `flow.state` was `established`.

**Cause.** Two segments far behind the sender's claimed position counted as proof that the claim came from stray packets. No
release had this bug.

**Fix.** Data that buffered segments closely follow does not dispute a position that other packets have confirmed.

**Cost.** One lookup for a segment that is over 4 MiB behind.

**Test.** `TcpConnection.RetransmissionsFarBeforeAFinDoNotWithdrawIt`.
