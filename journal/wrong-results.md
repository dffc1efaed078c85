# Wrong results on ordinary capture setups

Public bug reports of other analyzers were recreated as generated captures, and 0.3.0 got all of them wrong. The rule for each fix: the
default is right wherever the packets show the answer, and a setting is only for what they cannot show. Together the fixes cost 0.6% more
instructions on 60 MB of generated traffic (callgrind; 3.5% without SHA-256), and none on a DNS flood.

## Both sides of a firewall that translates sequence numbers

40 clean HTTP connections gave 64 GB of gaps and 36 upload alerts, or 396 flows if both endpoints' numbers were translated.

- **Learn the offsets and keep one flow.** It needs each segment's twin, so a history per flow, and fails for a proxy that cuts other segments.
- **Start a second flow at a second SYN.** It misses connections that began before the capture.
- **Hold segments, then start a second flow** (chosen). Reused ports have all old segments of a direction before the new ones. A firewall
  has equal segments that alternate, or timestamps that overlap if `dumpcap` writes batches. Without that evidence the segments are replayed
  through the unchanged rules. The flow table already ranked flows with equal endpoints by their numbers.

Wrong guesses: the first version assigned a held segment to the nearer connection, and four tests of lagging directions failed, because
reused ports can have numbers 5,000 apart. Near numbers must now match exactly. The ranking also ignored an acknowledgment until its
direction had a segment, so captures that began with a server's packet gave three flows.

## Identifiers that change with the path

TCP's numbers show that a packet in another VLAN continues a flow. The first version joined every such packet without a SYN, which merged the
mirrored copies of a midstream connection; a repeat of the first data now starts a copy, as a SYN does. For UDP, two paths and two tenants give the
same packets, so that is the one new setting, `use_network_ids`.

## Duplicates

Dropping packets in `reassembly` would change packet counts and hashes, and would let a segment with repeated numbers hide other content. So `decode`
drops only equal events, as it did across VLANs. The IP identification tells a copy of a datagram from a retransmission. Without one, the first limit was
100 ms, and two public captures showed that Windows retransmits LLMNR over IPv6 just within that. It is 75 ms.

## Idle connections

A heartbeat every 301 to 840 s was a new flow each time, so a beacon, and had no protocol. A longer timeout costs 640 bytes per dead connection
and only moves the limit. `decode` instead remembers 20 bytes for each of the last 4,096 unclosed connections, which also covers encrypted protocols and
unusual ports.

## Eviction

With 1,000 unanswered SYNs per second, 500 connections with a heartbeat became 1,070 flows, because the second chance was cleared every 30 s.

- **A second heap for short flows.** A flow that closes would have to move, which needs an indexed heap.
- **Lists by class.** Each packet would touch two more flows.
- **Rank all flows and evict a share** (chosen). It needs no state. With a fixed 1/16, the scan was a tenth of `analyze` in a SYN flood, so the
  share is 1/8 while finished flows fill it, and down to 1/32 otherwise.

With established flows in most of the table, the newest flows would be evicted before their replies, so an eighth is spared for 5 s. One second was too little.

## Tunnels and checksums

VXLAN has 40 fixed bits and an EtherType, so it needs no list of ports. Port 53 is exempt, because a DNS header can have those bits. A valid CRC-32 shows
a frame check sequence that no header declares; it is computed only for a frame that is shorter than its IP length.

## Lists of indicators

10,000 flows took 2.7 s with 50,000 addresses, and 0.08 s with one. Sorted intervals would take 20 cache misses for a million entries, and an
Aho-Corasick automaton a state for most bytes of the list. Both sets are hash tables instead, with one probe for each distinct length. CPU seconds for
423,000 DNS events in 212,000 flows, the best of three on a busy machine, without loading:

| Condition | 1 value | 100,000 values | Loading those |
| --- | --- | --- | --- |
| `dest_ip`, 13 prefix lengths | 1.99 | 1.86 | 0.16 |
| `rrname.suffix`, 37 lengths | 1.70 | 1.86 | 0.36 |
| `rrname.contains` | 1.69 | 1.85 | 0.28 |

## Suppression and secrets in alerts

A suppression entry did not name its rule, so a change of `suppress_s` was guessed from the old value. It now has the `signature_id`, and gets its lifetime
from the current rules at each restore. That deleted the guesses in `ExpiringTable`.

Redaction by parameter name cannot be complete: `?p=` is a search on one server and a password on another. An alert now has only the bytes of a URL that
an operand matched, which the rule's author knew already. That deleted the 140 lines of redaction. The cost is a join with the `http` event for the whole URL.

## Long runs of future timestamps

The limit of 1,024 waiting packets was arbitrary beside those of 2 MiB and 10 s, and is gone. Past those, the packets can still decide: data that was
in flight before the jump and is acknowledged right after it shows a step of the clock, which then advances no timeout.

Without such an exchange, the input cannot tell the cases apart. Take 3 MB of UDP packets that are an hour ahead. In capture A they follow a real pause,
and the stream ends; in B the timestamps return. The stage has read the same bytes, must split the flows in A, and cannot wait without a bound. It reports
the doubt when B's timestamps return, as `capture.late_packet`; `Flow.PacketsBeforeAReportedTimeoutAreCounted` is that case.
