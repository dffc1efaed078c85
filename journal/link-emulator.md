# Link emulator

## Problem

Benchmarks need ports with a rate and a delay, without root and without netem. The emulator lies on the path of the
headline benchmark, where a copy costs about 0.1 core-s/GB per hop and a wake-up about 55 µs of CPU. Senders such as
taps may have no emulator, so nothing can be added to the byte stream.

## Design

- **Receive.** Bytes stay in the kernel's buffer. `recvmsg(MSG_PEEK | MSG_TRUNC)` with `SO_TIMESTAMPNS` gives their
  count and arrival time in one call without a copy. They become readable after the delay and their serialization time,
  counted from that arrival, so a loop that was busy meanwhile does not wait again.
- **Transmit.** A write is accepted when its serialization starts, and the port is busy afterwards. With the
  receiver's serialization this gives cut-through timing.
- **Sharing.** A port direction is one atomic timestamp. A connection holds one reservation of about 1 ms at most, so
  connections alternate. The burst above the rate is 0.2 ms. A late thread may use the port time that it missed.
- **Delay.** A sender cannot delay bytes without a copy. Under 0.5 ms the receiver applies twice its port's delay,
  which is exact between equal ports, and always exact for a round trip. Longer delays, and ports that drop, copy.

Rejected on paper, not measured: timestamps in the stream (peers without an emulator); refusing writes until the delay
has passed (turns a delay into a rate limit); `FIONREAD` (has no arrival time, so a stage that computes for 5 ms would
pay the serialization afterwards).

## Measurements

`eagerpipe-link-bench`, loopback, 0.05 ms delay, one 1 s run each, on a shared 32-vCPU machine at a load of about 6.
"Late" means that the port's thread sleeps for 3 ms of every 6 ms. Mb/s:

| Rate | Transmit | 64 peers | Late | Receive | 64 peers | Late |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 100.1 | 100.0 | 99.9 | 100.0 | 100.0 | 99.9 |
| 1,000 | 999.8 | 1,000.1 | 1,001.8 | 1,001.1 | 999.0 | 1,000.6 |
| 10,000 | 9,992 | 10,000 | 9,431 | 10,000 | 10,000 | 9,994 |

The slowest of 64 connections got 0.90 to 0.99 of the mean. The late 10 Gb/s sender is 5.7% low: it has to catch up at
20 Gb/s in the half of the time that it runs.

The first version received only 97.5 Mb/s of 100, and 84.6 when late. The kernel sizes a receive buffer for its own
round trip, and at that rate it held about one 64 KiB loopback segment. The emulator now grows it to at least 512 KiB.

| Delay per port | Expected round trip | Minimum | p50 | p99 |
| --- | --- | --- | --- | --- |
| No emulator | | 0.037 | 0.106 | 0.152 |
| 0.05 ms | 0.2 ms | 0.226 | 0.299 | 0.459 |
| 5 ms | 20 ms | 20.30 | 20.46 | 21.69 |

At full speed in 256 KiB writes, three alternating runs: 0.38, 0.41 and 0.24 core-s/GB without the emulator, and 0.44,
0.38 and 0.46 with it. An idle receiver wakes twice per message instead of once.

`bench/emulator/compare-with-tbf`: veth, MTU 9000, tbf with a 1 ms burst, one 2 s run each. Mb/s, and the slowest
connection's share of the mean. tbf counts headers, hence its 1% less.

| Rate | Emulator | tbf | Emulator, 64 peers | tbf, 64 peers |
| --- | --- | --- | --- | --- |
| 100 | 100.1 | 99.2 | 100.0 (1.00) | 99.2 (0.00) |
| 1,000 | 1,000.2 | 991.4 | 1,000.2 (0.98) | 992.6 (0.08) |
| 10,000 | 9,852 | 9,891 | 10,000 (0.51) | 9,886 (0.98) |

The emulator is therefore more favorable than a real drop-tail port: it has no packet loss, so no connection starves,
and a port that drops one direction does not stall the other by losing acknowledgments.
