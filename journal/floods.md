# Summaries of a flood

## Problem

A SYN flood ran at 0.22 million packets per second and core, and wrote 14.5 bytes of results per byte: 5.5 GB for five million SYNs. An
attack on one customer filled the sinks of all.

## Options

| Option | Verdict |
| --- | --- |
| Summarize flows when they are evicted or time out | It saves the JSON, but each SYN still costs a flow of 640 bytes, a start record and its share of the eviction scans, and churns the tables of every later stage. |
| Drop new SYNs above a rate | Every connection that starts during the flood loses its handshake. |
| **New flows wait before the table; those that continue start late, and whole** | Chosen. A waiting packet takes 192 bytes and one hash table slot, and no later stage sees it. |

Waiting begins only with the flood. Answered flows give their count back, so 300,000 DNS lookups a second never wait.

## Keeping the alerts

Feeding every summarized flow to `feature_extraction` would keep its 2 µs per flow, and spoofed clients overflow its tables anyway. So scans keep their alerts through a sample.

The first sample took 500 flows a second of the clients that repeat. A scan by four clients of random ports on random hosts, 785,000 flows in a second, then lost all of its 1,178
alerts: each of its 4,096 (client, port) pairs had a few flows, and an alert needs 50. The budget now admits a scan as a whole, with 64 flows, or not at all. That gives 953
alerts. The rest are beyond the budget, or lost a slot in the counter table.

| Capture, on one busy core | Before | After |
| --- | --- | --- |
| 5 million spoofed SYNs in 5 s | 24 s, 5,516 MB | 3.5 s, 28 MB, of which 27.5 are the first 25,000 flows |
| That scan | 4.0 s, 874 MB | 1.4 s, 134 MB |

Half of the remaining time is cache misses in the table of waiting flows, which nothing prefetches.
