# Traffic generator without per-flow state

## Problem

The load generator needs realistic capture traffic for 30,000 streams at 7.5 GB/s on about one core. A chunk must be
reproducible from a small copy of its stream's state, for resends and for the checker. The traffic must not be cheap for
the stages: a 450 Mb/s stream has hundreds of interleaved flows and tens of thousands in its table.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Replay a recorded file with rewritten addresses | Needs a file, and streams of different rates would have the wrong flow rate per packet time. |
| A table of active flows per stream | A copy per chunk costs kilobytes for a realistic table. A table of 16 flows is cheap to copy, but would keep the stages' flow state in the cache. |
| Lanes: a flow and its packets are pure functions of a counter | Chosen. |

Each size class has a number of lanes proportional to the stream's rate. Lanes take steps in turn, and a lane's flows have
equal step counts, so `counter % lanes` and two divisions give the flow and its step. TCP sequence numbers follow from the
step because every first message is padded to a length that the flow's hash fixes. Payload is copied from a 40 KB pool and
stamped with 8 bytes. The state is about 250 bytes at any rate.

## Measurements

`eagerpipe generate --bytes 10GB --rate-mbit-s 1000 /dev/null`, user CPU time on a shared AMD EPYC machine, one run each.
The output buffer stays in the L2 cache.

| Shape | CPU | Rate |
| --- | --- | --- |
| mixed (before the change below) | 0.82 s | 12 GB/s |
| minimum-packets | 7.2 s | 18 million packets/s |
| one-packet-flows | 5.4 s | 20 million flows/s |

The mixed shape has 145,900 packets/s and 1,010 flows/s per Gb/s: 39.6% DNS, 30.3% TLS, 8.1% HTTP, 4.1% QUIC, 19.8% IPv6,
and 0.97% of TCP segments disordered. On 100 MB, tshark 4.0 reports no malformed packet and decrypts the QUIC Initials.

## Wrong guesses

- With a fifth of the flows acknowledging every segment, the rate was 135,800 packets/s, under the required 140,000. Half
  of them do now.
- Merely running packet time faster does not warm up a flow table: it spreads the same flows over more time, so the table
  stays small. Short flows are therefore scheduled by packet time and bulk flows fill the remaining bytes. The price is
  that a warm-up at factor F has about F times the flows per byte.

## Limits

Every lane starts its first flow at once, so the first megabytes of a stream have too many sessions: a 9 MB file at
100 Mb/s has 22% DNS flows, and a 100 MB file at 20 Mb/s has 39%. A DNS answer directly follows its query. A chunk has an
exact size because one or two datagrams of a media flow fill its end.
