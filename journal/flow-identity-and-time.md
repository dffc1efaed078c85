# Flow identity, doubtful segments and wrong timestamps

Costs are callgrind instruction counts of `analyze` on 400 MB of mixed traffic, without link-time optimization. Callgrind
has no SHA extensions, so SHA-256 is 93% of its count; the rest is the stricter measure.

| | 0.1.0 | With this entry and `http-pairing.md` | Change |
| --- | --- | --- | --- |
| All | 10,758.9 M | 10,774.3 M | +0.14% |
| Without SHA-256 | 729.9 M | 745.3 M | +2.1% |

The changes were not measured one by one.

## Directions with different identifiers

With VLAN and tunnel identifiers in the key, a mirror that tags one direction split every connection. The public
`tunnel-geneve-ssh.pcap` has that too: one SSH session gave two flows and two half events.

- **Drop the identifiers from the key.** It merges tenants with equal addresses.
- **Alias keys**, added at the first reply. It needs a second index of unanswered flows, and fails when two tenants'
  replies are both untagged.
- **Hash the endpoints, and rank the flows that share them** (chosen), by sequence numbers and then identifiers. The
  common case is still one lookup. A group holds 16 flows, because DHCP or VRRP on thousands of VLANs would otherwise make
  each packet walk a long list.

NVGRE's low 8 key bits are entropy, but Linux `gretap` has the same header with keys such as 1 and 2. The bits are
ignored only for subnet identifiers that RFC 7637 does not reserve.

## Padding and checksums

"The first bytes win" let padding within the IP length, and corrupt segments, replace real data. Discarding either is
wrong too: six zero bytes can be data, and offloading leaves most checksums of a host's capture wrong. Both now wait in
the reordering buffer with a lower validity, and TCP decides: a retransmission replaces them, an acknowledgment confirms
them.

At first only forwarded segments were verified, to save the sum. That was a wrong result: the hash of an unforwarded body
included a corrupt segment although the capture had its retransmission, and it depended on `forward_payload`. Now every
segment is verified. A scalar sum took 5.1% of the profile of `analyze`, so it uses AVX2. Segments with a wrong checksum
wait only while the reordering buffer is at most half full, so that offloading cannot evict the segments behind a hole.

CPU seconds of `analyze` for 600 MB of mixed traffic, median (range) of nine alternating runs at a load average of 35:

| Checksums | Before | Now |
| --- | --- | --- |
| None, as generated | 0.381 (0.321 to 0.528) | 0.389 (0.333 to 0.543) |
| All valid | 0.469 (0.380 to 0.588) | 0.503 (0.434 to 0.544) |
| Wrong above 100 bytes, as with offloading | 0.416 (0.359 to 0.631) | 0.434 (0.414 to 0.561) |

An earlier series with the scalar sum had 0.576 and 0.575 for valid checksums, and 0.476 and 0.646 for wrong ones.

The first version let a truncated valid segment replace captured bytes with a gap. A comparison with the release on
`tcp-loss-retransmission.pcap` showed 8 lost bytes.

## One timestamp in the future

A real pause and a wrong timestamp look alike until the next packet.

- **Process the packet at once, and advance time later.** Its own flow must then either time out or not, and one of the
  two cases is wrong.
- **Hold the packet** until the next one, if it is 10 s or more ahead and flows are open. Two wrong timestamps in a row
  still ended every flow, and a timestamp in the past after a real pause made that pause an outlier.
- **Hold the run** (chosen), until a timestamp returns or the run is too long to be wrong: 1,024 packets, or 32 that span
  10 s. The second bound keeps a slow live stream's delay near 10 s; the tap's quiet time releases a run too. A span alone
  would not do, because two arbitrary timestamps span any time. A longer run cannot be told from a step of the clock.
  The first version held every run. A directory has no quiet time, so a small file with later timestamps got no events until
  more files came. Jumps at a file's start, and those below the timeouts, therefore still wait for one packet only.

The packet keeps its timestamp: replacing it would falsify captures that merge two clocks.
