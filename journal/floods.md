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

| Option | Alerts of a scan by four clients of random ports on random hosts, 785,000 flows in a second |
| --- | --- |
| No summaries | 1,420 of its 4,096 (client, port) pairs, because the flow table and the host tables overflow |
| 500 flows a second of the clients that repeat remain ordinary flows | None: each pair has a few flows, and an alert needs 50 |
| A budget admits a scan as a whole, with 64 flows | 979. Any budget loses the scans beyond it, and each sampled flow costs a line of JSON |
| **Each summarized flow of a client that repeats passes the later stages as one record, without an event** | All 4,096, which include those 1,420 |

`feature_extraction` counts such a flow in its scan tables, and passes it on only if a count has grown. Spoofed clients have one flow each, so they reach no later stage. A
client's first flow cannot be told from theirs, and passes within a tenth of the rate.

| Capture, on one busy core | Without summaries | With |
| --- | --- | --- |
| 5 million spoofed SYNs in 5 s | 24 s, 5,516 MB | 3.5 s, 28 MB, of which 27.5 are the first 25,000 flows |
| That scan | 4.0 s, 886 MB | 1.3 s, 31 MB |

Half of the remaining time is cache misses in the table of waiting flows, which nothing prefetches.
