# Pairing HTTP messages under packet loss

## Problem

Release 0.1.0 paired the n-th response with the n-th request and forgot a response that had no request yet. One lost or
reordered packet shifted every later status of the connection. `mixed-lan.pcap`, a public capture, has it without any
help: a script was reported as `image/png`.

The 25 public pcap files with HTTP, 30 seeds each. A packet is dropped with probability p, and delayed by up to 8
positions with the same probability. A wrong event has a value that the complete capture's event does not.

| p | Requests | 0.1.0: wrong | 0.1.0: with status | Now: wrong | Now: with status |
| --- | --- | --- | --- | --- | --- |
| 0.1% | 17,347 | 10 | 16,408 | 0 | 16,523 |
| 1% | 17,206 | 250 | 15,337 | 0 | 16,073 |
| 5% | 16,446 | 696 | 11,734 | 0 | 12,738 |

## Options

- **Order the directions in `reassembly`**, holding a segment until what it acknowledges is delivered. Not built: it
  buffers every protocol's data behind a hole, and `decode` would still have to decide what a gap hid.
- **Numbers in `PayloadRecord`.** Its 3 spare bytes are too few, and a longer body breaks compiled plugins, which find
  the payload after the body.
- **A record of its own before each segment** (chosen). Plugins pass unknown types on. It costs 40 bytes for each
  forwarded segment. Without it, pairing falls back to order.

The parser of each direction no longer needs the other one, except to know about HEAD. A response whose request is
unknown looks at its first body bytes instead.

## What the numbers can prove

They prove that a response is *not* a request's: it was sent before the request arrived, or received before the request
was sent. They cannot prove a pair after a loss. A client that keeps two requests outstanding against a slow server
acknowledges exactly the bytes before the response to its *previous* request, and that response acknowledges the new
request. Only the extra response at the end differs. So pairs after a loss are tentative, and their events wait.

Waiting for the flow's end in every case would delay alerts for hours on each connection that began before the tap. The
compromise is 10 s for a connection without any sign of pipelining, and the flow's end otherwise. Those 10 s first
confirmed a pair; now they only bound the wait (see below).

## What the property test found

`packet_loss_test.cpp` has 0 to 10% loss and up to 20% reordering. A third of its connections pipeline, and its server
always acknowledges everything, which is the worst case. The release has 2,139 wrong or unmatched events in the 120
default seeds, a number that includes the syntax that it did not read.

| Version | Failing seeds | Cause of the failures |
| --- | --- | --- |
| First | 11 of 3,000 | A body's end joined to a method (`aEPOST`); the time of a request that began before detection; the two below |
| Methods checked after a loss | 5 of 12,000 | A tentative pair decided about HEAD, so the parser skipped the responses that disproved it. A second loss hid the extra response |
| Tentative pairs revoked by a second loss | 2 of 48,000, then 3 of 48,000 | A loss before a leftover response; body text that parsed as HTTP/0.9 or as a URL with spaces |
| Only regular request lines after a loss | 1 of 48,000, 1 of 20,000, 1 of 50,000 | Each in the choice between body and request after `Expect` |
| Final | 0 of 50,000 new seeds | |

Revoking at a second loss lowered the requests with a status from 81% to 79%. It applies only after a lost segment:
a snapshot length makes a gap in every message, and such captures would have had no status at all.

The wrong guess was that one rule, "the response starts at the request's acknowledgment number", would do. It passes
every test without pipelining.

## Late starts and HTTP in bodies

The property test had neither, and the manual listed both as caveats. Two generators were added: a capture that starts
late and may end early, with pipelines of up to 30 requests to a server that takes up to 3 s; and bodies that are
batches of HTTP messages, which often start a segment.

| Version | Late start | HTTP in bodies |
| --- | --- | --- |
| Before | 24,828 wrong events, in 875 of 1,000 seeds | 457, in 184 of 1,000 |
| A pause or the close confirms a pair; requests are judged by acknowledgments | 7, in 3 of 3,000 | 3 in 3,000 |
| A request without a response waits for the text after it; no pause before a direction's first bytes | 3, in 1 of 10,000 | 3 in 10,000 |
| Bytes that are lost after a last response head count as a response | 0 in 10,000 new seeds | 0 in 10,000 new seeds, but the 3 above remain |

The original generator has no wrong event in 8,000 seeds. On its first 1,000, the requests with an event fell from 95.1%
to 94.3%, and those with a status from 77.0% to 75.2%. The public captures keep every request, and lose 7 statuses in 4
flows that began before the capture and were still busy at its end. `analyze` takes 0.05% more instructions, together with the
longer hold after a timestamp jump.

**Ten seconds without a sign of pipelining prove nothing**: in the middle of a pipeline to a slow server, each request
acknowledges exactly the bytes before the next response. Only silence differs, because a server that owes a response
does not stay silent for long. `decode` cannot measure it, since bodies are not forwarded, so `reassembly` puts it into
the position record. A close by RST proves nothing either.

**What stays undecidable.**

- A server that is silent for four times its usual response time, while a pipelining client happens to pause as long.
- A gap that hides a response and a request's head, or the start of the capture, followed by a segment that starts with
  a request line, and then by no other text before the next gap. A lost exchange before a real request has the same
  bytes and numbers, and is the usual result of a burst of losses. Dropping those would also drop the first request of
  every flow that began before the capture.

The late start also found that the middle of a DNS answer could pass for a query and exchange client and server. Only a
whole message now gives a direction.

## The three remaining seeds were not undecidable

That conclusion came from the shape of the failures. Their packets showed defects, and so did further seeds and a generator
whose bodies are bare HTTP messages:

| Generator and seed | Cause | Rule |
| --- | --- | --- |
| Batches, 10379 and 14511 | A request line in a *response* body was the first detected text. It exchanged client and server, which also hid every real request. | After a loss, HTTP text does not overrule a handshake or a system port. |
| Batches, 9403 | `100 Continue` counted as a reply after which a request starts. | What answers an interim response is a body. |
| Batches, 43963 | Without any response head, the capture counted as one-directional. | It does only without any byte of the server. |
| Bare, 6 of 30,000 | Half of a reordered `100 Continue` passed for a refusal. | Only a whole final head refuses. |
| Bare, 3 of 30,000 | The request came between its response's head and body, which was still examined as if after HEAD. | The parser asks the matcher again. |
| Late start, 7022143 | A request began in the second segment of an undetected prefix, and got the time of the first. | Such a prefix is dropped. |
| Late start, at least 7 of 30,000 | One fast response of a slow pipeline made an ordinary wait a conclusive pause. | The slowest tentative response sets the pause. Seeds 8004303 and 8010187 remain: the capture ends while the server stalls. |

Some input is undecidable. `MarksARequestThatCannotBeToldFromABody` has two complete captures with one lossy version: a PUT
with `Expect` whose body is a request, and a PUT without a body followed by that request. Omitting it would omit the request
after every lost exchange. So the event has `inferred_boundary`. The mark stays for the rest of the connection, because a gap
can hold a head whose body is all that follows, and enough requests for the later responses.

On 30,000 new seeds for each of the four generators of conversations, no value is wrong. Only the generator of bare messages
exempts marked values.

## HTTP/2

nghttp2's inflater cannot be serialized, but its dynamic table can be read, and between header blocks that is all its
state. A snapshot stores a block of literals that rebuilds the table. Rebuilding it for every block would have kept the
analyzer a plain value, but lets a 10-byte frame cost a 64 KiB replay, so the inflater stays alive.
