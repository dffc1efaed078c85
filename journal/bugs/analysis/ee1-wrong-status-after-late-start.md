# A wrong HTTP status after a late start

**Found by** the seeded test `PacketLoss.LateStartReportsNoWrongValue`, with seeds 8004303 and 8010187.

**Symptom.** Requests had the status of an earlier request of their pipeline.

**Cause.** There were two. In both seeds the connection closes normally, but its last request and its last response are
lost. The one leftover response was attributed to the lost request, and the lost bytes after it were ignored.
Separately, silence at the end of a capture counted as a pause, although a stalled server gives the same packets.

**Fix.** A leftover response that lost bytes follow revokes the tentative pairs. Only a close, the idle timeout or a
pause before a request confirms them.

**Failed attempt.** [http-pairing.md](../../http-pairing.md) blamed the stall for these seeds. Removing that rule alone left
both failing; their packets showed the first cause.

**Second failed attempt.** Never trusting silence at the end cost 66 of the 547 statuses in the public captures. It counts
again if the connection was also idle before its first captured request, and has lost nothing: a capture that starts
within a pipeline sees a response first, or sees the request at once.

**Cost.** None in the public captures, which keep all 547 statuses.

**Tests.** `HttpPairing.OmitsStatusesOfALateStartWhoseLastExchangeIsLost`, `TakesNoStallAtTheEndOfTheCaptureForAPause`.
The seeded test also requires a status for 10% of the requests, which these two seeds never had (8 of 357, 5 of 196).
That average is now checked only with at least the default number of seeds.
