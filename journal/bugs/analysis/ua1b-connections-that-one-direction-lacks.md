# UA1b: on reused ports, an incomplete handshake split or hid connections

**Found by** a model tester, as the rest of UA1 and as a lead.

**Symptom.** After an unanswered or refused SYN, a lag of one connection made each later connection a flow for each direction, without statuses.
A connection whose SYN the capture lacked could count in the previous flow, with a false gap or without its requests.

**Cause.** Only one direction could wait. A packet of the other one that did not fit the flow was taken for the next connection's, although it
could be of a connection that the leading direction lacks. And without a SYN, only numbers that were over 4 MiB off showed another connection.

**Fix.** Both directions' segments wait until an acknowledgment number pairs them. When a lagging direction reaches the flow, what it has sent
before becomes flows that end at once. Numbers beyond a FIN, a RST or a handshake, and a refusal of another SYN, make a segment a candidate.

| Seeded captures of one port pair | Cases | With a wrong flow, before | After |
| --- | --- | --- | --- |
| Five connections, one incomplete handshake of seven kinds, each lag | 7,500 | 3,684 | 0 |
| 2 to 6 connections, up to 60% with loss or a failed attempt; lags, batches and one-way captures | 20,000 | 6,424 | 1,398 |
| The same, with initial numbers within the previous connection's | 5,000 | 1,714 | 900 |
| A single connection with loss, reordering, copies and ignored RSTs (split into flows) | 40,000 | 189 | 183 |

In the second row, whose seeds were new, requests without an event fell from 2,873 to 420. No status was wrong, and no right case became wrong.
37 wrong cases got worse by one measure, mostly a gap where bytes had been dropped as stray. One case of the last row is newly split: its SYN
follows its FIN. The results of the 61 public captures are byte-identical.

**Failed attempts.**

- Taking any numbers beyond a RST for another connection split 422 of the single connections, because data is in flight beside a RST. It now takes
  64 KiB in both numbers.
- The same for a FIN changed the timing features of a public capture, in which a FIN is 222 and 1,231 bytes behind its peer. It now takes 1,460.
- Pairing by any number within a segment, and ignoring the sender's own number, gave 38 wrong statuses in the third row.

**Limit.** Most of the rest is a connection without its SYN whose direction has shown no FIN. A client that sends the numbers N and then N + d is
either one connection that has lost d bytes or two of which the second has lost its SYN. Until the server's packets come, the captures are equal. In a
one-way capture they never come, so one of the two gets a wrong result.
For a mere lag, an attempt let a direction wait wherever both of its numbers jump by over 1,460, and started a new flow if the old one had ended meanwhile.
That passed the test and halved the wrong cases (1,381 to 751 of 20,000). But it split 95 instead of 78 of 15,000 single connections with loss, made
a stray segment a flow, and would delay a one-way capture's events by 30 s at each hole. Loss is far more common than reuse, so it was not kept.

**Cost.** A segment that pairs with none waits up to 30 s. A flood of unpaired SYNs and SYN-ACKs on one port pair takes 28 µs per packet instead
of 11. A flow that has only a refusal takes 260 more bytes.

**Tests.** `PortReuse.*`; `KnownIssue.LostSynAfterAnUnseenResetStartsANewFlow` shows the limit.
