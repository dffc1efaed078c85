# XT5: a client's RST was taken for the refusal of another connection

**Found by** a model tester. A regression of [UA1b](ua1b-connections-that-one-direction-lacks.md)'s fix.

**Symptom.** A client's RST-ACK with the sequence number 0 and an unknown acknowledgment number became a flow of its own.

**Cause.** That is the form of a refusal, and its sender was not checked.

**Fix.** It is no refusal if it comes from the sender of the flow's SYN.

**Cost.** If the former server connects to the former client's port and is refused, and the capture lacks its SYN or has it after the RST, that RST
counts in the old flow (`KnownIssue.RefusalBeforeTheFormerServersSynIsOfItsFlow`). Keeping the RST as a candidate for that SYN was not tried.

**Test.** `PortReuse.ResetFromTheSenderOfTheSynIsNoRefusal`.

## Open: a lost SYN after an unanswered one

**Symptom.** After an unanswered SYN, a connection without its SYN counts in that attempt's flow if the capture lacks its SYN-ACK, or has it after the
client's next segment. Numbers up to 4 MiB ahead give a false gap. With numbers up to 4 MiB behind, the client's payload is dropped as stray. A refused SYN
before it, a lost SYN-ACK instead of the SYN, or farther numbers with a lag can also give a wrong flow or gap.

**Cause.** A SYN and then a segment with a later number are also one connection that has lost its SYN-ACK and some data.

**Failed attempt.** A limit of 1,460 bytes instead of 4 MiB after a handshake cut the wrong cases from 794 to 338 of 1,920 (a failed attempt, then a connection
with a part of its handshake missing, at 20 lags). But it split a single connection that has lost its SYN-ACK and first two segments, and hid its gap.
Loss is far more common than reuse, so it was not kept. A rule for numbers before the SYN alone was not tried.

**Tests.** `KnownIssue.LostSynAfterAnUnansweredSynStartsANewFlow` is expected to fail. `PortReuse.LossAfterTheSynStartsNoFlow` has the single connection.
