# SE4: a lost first segment silently hid the intact messages after it

**Found by** a model tester, who deleted each packet of real connections in turn.

| Lost | Cause | Fix |
| --- | --- | --- |
| HTTP/2's preface | Only the server's direction could start at a frame | The client's can too, with the anomaly |
| All of HTTP/2's start | Only a preface identified it | So do frames whose header block starts with GET, POST or a status of the static table, which also gives the roles |
| `EHLO` or `CAPABILITY` | Any gap was taken to start a mail | Not if the next line is a command |
| The first of two ClientHellos | A ChangeCipherSpec record precedes the second | It is skipped if a hello's type, length and version follow; TLS 1.2 has an encrypted message there |

**UA8.** The first version judged an SMTP line by its first word, and a model tester got a false login from "mail to the team". The arguments
must fit too.

**UA9.** A model tester showed that connections from before the capture then filled the decoder's state with responses to unreadable
requests, and that complete connections were stopped for it. Streams open in ascending order, so a response is dropped once the client has
passed its stream. Such connections are also the first to be stopped (`Http2.ConnectionsThatBeganBeforeTheCaptureCostNoEventOfACompleteOne`).

**Rejected.** Letting SMTP's reply 354 decide. The bytes after a gap wait for 1 s, so the reply to a later DATA precedes them.

**Tests.** `Http2.ResumesAfterALostPreface` and `IsDetectedInAConnectionThatBeganBeforeTheCapture`;
`LateDetection.FindsALoginAfterAGapOnlyIfACommandFollowsTheGap` and `FindsASecondClientHelloAfterALostFirstOne`.
