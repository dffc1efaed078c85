# What reassembly does with ambiguous input

[The manual](../docs/records.md) has the formats and limits. These rules decide the cases that a capture leaves open. Each came from a capture that gave a wrong
result, and has a test in `tests/reassembly`.

## Tunnels

VXLAN, GENEVE and GTP-U are also decoded on any other port but 53, if their reserved bits are 0. A client can have a tunnel's port by chance, so:

- MPLS, LISP, Teredo, HP ERM and Juniper mirror must carry TCP, UDP or ICMP that fits the datagram, or has the length 0 and a nonzero identification,
  flag or hop limit. Except in HP ERM, at most 32 bytes may follow, and none if the other port is below 1024.
- VXLAN-GPE's next protocol needs two zero bytes before it, and L2TP's length must be within 32 bytes of the datagram's.

No whole packet is discarded for its checksum. A frame check sequence that the file declares, or that is valid, is no payload. A tunnel packet whose contents are not IP
belongs to the flow of its outer packet. An A-MSDU counts once in each of its flows, and an incomplete datagram's fragments in the chunk in which they are dropped.

## Damage and drops

Damage within a pcap packet's data is not detected. If a cut takes only a record's last bytes (3 before a file header, otherwise 15),
its packet includes the bytes that follow. A packet that carries part of a capture waits for the next record. If the framing fits both a cut
and an intact packet, checksum, position and timestamps decide; position alone counts as `capture.possible_cut`. A cut packet keeps its earlier bytes.

Drops that both kinds of pcapng block declare count once. When `send` alternates between captures, it restores each one's counters with the local statistics option 0xe9d0.

## Flow identity

A packet with other identifiers joins a flow if it starts the second direction, or if it is TCP and neither a
conflicting overlap nor the start of a mirrored copy: a SYN within 150 ms, or without one the first data again. TCP's numbers must be within 4 MiB of the flow's.

The client is the sender of the SYN. Without one, the first packet decides by these rules, and `decode` can
[correct](../docs/results.md#protocol-detection) the result:

| First packet | Its sender is |
| --- | --- |
| To a multicast or broadcast address, or from a port of 32768 or above | The client |
| To a port of 32768 or above | The server, except for UDP from a port of 1024 or above that is no service's |
| To the port of a common service, such as 53, 443 or 2049 | The client, except for TCP from a service's port below 1024 to one above |
| From the port of a common service | The server, except for UDP between two ports of 1024 or above |
| Otherwise | The client, except for TCP from a port below 1024 to one above |

## TCP

| TCP case | Result |
| --- | --- |
| No SYN | The direction starts at its first captured segment that is no keep-alive |
| Overlap | The first bytes to arrive win. A conflict with bytes that are not yet acknowledged is an anomaly, and so is an overlap with such bytes that were not [kept](../docs/records.md#state-limit) |
| Wrong checksum, from a sender whose checksums the capture has | The segment waits for its acknowledgment, and a valid retransmission replaces it |
| Up to 6 zero bytes without PSH | Ethernet padding within the IP length, unless the next segment or an acknowledgment starts right after them |
| Hole | It becomes a gap 1 s after both its acknowledgment and the data behind it, at the buffer limit, or when the flow ends |
| Truncated packet | The missing bytes are a gap |
| Hole at the end | A gap up to the FIN, or else up to the latest sequence or acknowledgment number |
| Segment that the sender's later numbers contradict, or a single one over 4 MiB ahead | Stray: it counts as a packet, and gives neither payload nor a gap |
| SYN after a close, or the refusal of another SYN | A new flow; the old one ends with reason `tcp_reuse`. The flow's own SYN with a timestamp from 1 s before its first packet to before its last is a duplicate |
| SYN with another sequence number, a SYN and a SYN-ACK that do not match, or a segment whose two numbers fit neither direction | It waits. It is stray if the old connection continues, and starts a new flow if the peer answers it, or for a SYN if nothing follows |
| Segment whose two numbers are beyond a FIN by over 1,460 bytes, a RST by 64 KiB, or a handshake by 4 MiB; or that precedes the handshake in a lagging direction | It waits too, and also starts a new flow if its sender continues it. After a FIN or a RST, one with payload does so unless the old connection continues |
| Equal segments that alternate, or overlap in time, with two sets of numbers, as from both sides of a firewall | Two flows. From a segment with other numbers on, up to 256 segments wait 5 s for this evidence |
| One direction reaches the next connection first | Its segments wait for the other direction, whose earlier packets still belong to the old flow. A connection that one direction lacks is a flow of its own. The wait is up to 30 s, 1,024 segments and 1/64 of `max_state_bytes`, but only 1 s while the flows hold 1/8 of it, and not at the flow limit |
| A segment that has waited while later packets were counted | It splits no interval of the timing features |
| Several SYN-ACKs | The one that the client acknowledges counts |
| RST | It closes the flow, unless its number is out of the window or later data is acknowledged. One from the sender of the flow's SYN is no refusal. While only one direction is captured, the window is checked only for a client that has sent its SYN and no PSH or FIN |
| Data in a SYN, in a RST | Payload; not payload |

Sequence numbers give a hole's size only modulo 4 GiB, and one of over 3 GiB can look like a retransmission.

A direction keeps all unacknowledged bytes while the flows hold less than 1/512 of `max_state_bytes` in all, and its last 4 KiB up to 1/16.

## Fragments

Senders reuse IP identifications, so the fragments of an incomplete datagram are dropped after 30 s, or after 64 later
datagrams of the same hosts. If another datagram or a pause of 1 s comes between two fragments, the earlier ones are dropped when they
conflict with the later ones or fail the TCP or UDP checksum. Without a checksum, IPv4 fragments are not joined across a pause in which
the capture has room for 65,536 packets.

## Time

Timeouts run on the highest timestamp so far. A packet that is 10 s or more ahead may follow a pause or have a wrong
timestamp, so it and the packets after it wait. If the timestamps return, it is an outlier: it keeps its timestamp and ends
no flow. Otherwise time advances:

| Jump | Time advances |
| --- | --- |
| Less than both timeouts, or at the start of a file whose first two packets continue no TCP flow that would time out | With the next packet |
| Any other | After 32 packets that span 10 s, after 1/64 of `max_state_bytes`, or with the next file |
| Either | With the tap's quiet time, or at the stream's end |

If the first waiting packets acknowledge TCP data from just before the jump, the clock has stepped, and no flow ends.
Otherwise wrong timestamps that outlast the wait equal a pause; `capture.late_packet` reports their return. After 256 consecutive packets that are 60 s or more behind, time continues from theirs. Timestamps are
clamped to the years 1970 to 2116.

## Forwarded payload

| Traffic | Forwarded |
| --- | --- |
| TCP direction that starts with a TLS ClientHello | 32 KiB, or three times the size of a large ClientHello |
| With a ServerHello | The handshake's records, up to 64 KiB |
| With another TLS record; with an SSH banner | 512 bytes; 1 KiB |
| HTTP/1 messages whose head is in one segment, has a regular start line and gives the body's length | The heads, and 8 bytes of a response body |
| Any other TCP, TCP port 53, and HTTP from the first message that is chunked, ambiguous or has `Expect`, or from the peer's first HEAD | Everything |
| UDP | Each direction's first 8 datagrams, then those that look like DNS, DHCP, Kerberos, a DTLS handshake or a QUIC long header |

## Eviction

At the flow limit, 1/32 to 1/8 of the flows end, the longest idle first: closed flows, unanswered ones and DNS lookups; then short exchanges; then the rest. The newest eighth
has 5 s for a reply.
