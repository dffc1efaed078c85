# Decoding rules for damaged and mirrored traffic

[docs/results.md](../docs/results.md) has the fields. These are the rules by which `decode` fills them when a capture is incomplete or has copies.
[HTTP pairing](http-pairing.md) and [protocol decoding](protocol-decoding.md) have the reasons.

## Mirrored copies

A connection that a mirror delivers in [three VLANs](reassembly-rules.md#flow-identity), or from both sides of a firewall, is several flows with the same
`community_id`. An equal protocol event is reported for the first copy only, and a DNS answer has the `flow_id`, VLAN and tunnel of
its query's event. A stream remembers 4,096 TCP and 4,096 UDP events and 8,192 DNS queries for that.

| Copy | In another VLAN or tunnel | In the same one |
| --- | --- | --- |
| TCP flow with the same first sequence number, before a firewall's translation | Within 10 s | Within 1 s |
| Equal UDP datagram | Within 1 s, except multicast and DNS with the id 0 | Within 1 s with the same IP identification; 75 ms without one |

## HTTP after a loss

Responses are paired with requests by TCP sequence and acknowledgment numbers, whatever their order in the capture.
After a lost message, or in a flow that began before the capture, pairing resumes at a request that acknowledges exactly
the bytes before a response:

| Connection | Its events from there on |
| --- | --- |
| No sign of pipelining | Wait until a request comes 10 s later or the flow ends. They have a status only if a pause before a request, the idle timeout or a close without RST shows that no response is outstanding, and no response bytes are lost again before then. A pause is at least 1 s, and four times the server's longest response time since the loss. A pause at the end of the capture counts only if the flow starts with a request at least 1 s into the capture, and has no loss. |
| With pipelining | Wait until the flow ends, at most 256 of them. They have a status only if requests and responses then add up. |

After a gap, a request line may be text in a body. It gives an event by the first row that applies, and otherwise the
anomaly `http.ambiguous_request`:

| The request line | Event |
| --- | --- |
| Starts where the previous response's acknowledgment ends | Yes |
| Is followed by text that is not HTTP, before the server replies | No |
| Starts the captured bytes, or a segment after a response that the capture lacks | Yes |
| Any other | If the responses outnumber the requests, so that the gap held a request of its own |

A body that consists of requests, or a stalled pipeline, can give the same packets as real exchanges. So every event that
depends on these rules has `inferred_boundary`.

After a gap outside a frame's data, or without its preface, an HTTP/2 direction has the anomaly `http2.unreadable_headers`, and resumes at a segment that starts
with a whole frame. Its events then have `inferred_boundary`, and lack the fields that were compressed with earlier table entries. A
request whose method or path is such a field has no event.

A request has no `status` if too many were waiting: 8 MiB of them (about 17,000), or 256 at `max_buffered_bytes` or once the capture has lacked their responses
for 1 s (0.5 s before it has both directions). The same limits apply to responses that precede their requests.

## Protocol detection

The first bytes of a flow decide, on any port; a PROXY protocol header of version 1 or 2 is skipped. HTTP, TLS and DNS
are also detected at a later TCP segment, HTTP/2 at frames that start a GET, a POST or a response with a common status, TLS without a ClientHello once a record ends with a segment or before another record. If
only the first text after a late start gave FTP, POP3, IMAP, SMTP or IRC on an unusual port, an HTTP message corrects it
until the peer has sent a command or a reply of those protocols. SSH and the login commands of FTP, POP3, IMAP and SMTP are also detected at a
later line, as after a notice or a SOCKS handshake; after a loss or a late start, only on the protocol's usual port. After other
text in its direction, a line needs that port, the server's greeting, or for SSH the peer's banner or a key exchange. An IMAP `LOGIN`
always needs one of them, or another IMAP command next to it. Inside CONNECT, the port is that of the target.
After a gap, SMTP and IMAP resume if the next line is a command; other text may be a mail.
A flow without its start gets the protocol of its connection's previous flow, for 3 hours (UDP: 15 minutes) and the last 4,096 connections. Otherwise whole
MySQL, PostgreSQL, Redis or MQTT messages on the usual port decide. In a UDP flow, or a TCP flow that began before the capture, the content
corrects which side is the client. A multicast or broadcast address is never the client.
