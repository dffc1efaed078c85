# VT1: Python taps on one slow uplink lengthened each other's queue

**Found by** a model tester. It was a regression of [UL1's fix](python-map-requests.md), which let the window follow a longer path. 0.2.0 is worse: 18 of 20 taps fail.

**Symptom.** 20 taps with chunks of 300 kB on 1 Mb/s reconnected 458 times in 180 s, and one got no chunk accepted.

**Cause.** A frame that was alone on its link replaced the base round trip, but had waited behind the other taps' frames. Each such sample added up to 0.5 s to the
shared queue, until it exceeded the silence timeout. A frame could also exceed the window by half, and that flight became the next window.

**Fix.** No sample tells distance from the queue of others, so accepting a longer round trip now costs a backoff. After a whole round trip of late frames, the window
falls to a quarter, and the base is measured anew. Taps behind one queue are late together, so it empties. On a longer path, the window grows again.
Frames fit the window, which starts at 8 KiB and can fall to 2 KiB, because 20 windows of 16 KiB are 2.6 s by themselves.

| Variant, in a model of 20 taps on 1 Mb/s with an unlimited queue | Longest queue, s |
| --- | --- |
| Before UL1's fix | 11.6 |
| UL1's fix | 22.8 |
| All taps drain at the same wall-clock time, and send one or two lone frames | 12.9 or 4.2; with unequal clocks, 12.5 or 9.2 |
| A backoff to a half | 2.4 |
| A backoff to a quarter, at the first late frame | 1.5, but one tap with 1 s of jitter keeps a tenth of its rate |
| The fix | 1.8 |

**Earlier failed attempt.** A limit of 2.5 s on the target round trip still gave 92 reconnects in 90 s, and a lower one starves a path of 2 s.

**Cost.** A window grows more slowly on a very long path: in the model, a new tap with a round trip of 2 s sends about half as much in its first minute. With 600 ms there is no difference.

**Tests.** `test_send_windows_that_share_a_slow_link_keep_its_queue_short`; `test_send_window_fills_a_link_whose_round_trip_rises` still shows UL1.

## Open: a short queue

**Found by** a model tester. Behind the kernel's `tbf` at 1 Mb/s with a queue of 50 ms, the taps' links time out. These runs had threads of one process, no TLS, and no added delay.

| Taps | Chunk, kB | Queue, ms | Duration, s | Reconnects |
| --- | --- | --- | --- | --- |
| 5 | 215 | 50 | 12 | 0 |
| 20 | 215 | 50 | 52 | 30 |
| 20 | 215 | 3,000 | 41 | 0 |
| 20 | 300 | 50 | 211 | 122 |
| 20 | 300 | 3,000 | 219 | 25 |

No tap gave up in these runs, nor with 40 taps or chunks of 20 kB or 1 MB.

**Probable cause**, not traced. The queue holds about six packets, fewer than the taps' smallest windows, and drops instead of delaying. TCP's retransmission backoff then silences a
connection for longer than the 3 s of the silence timeout.

**Not tried.** No fix. Pacing below one frame per round trip would retune the window again, and a longer timeout delays each failover.

**Test.** `test_links_that_share_a_short_queue_do_not_time_out[20-90]` is expected to fail; one tap is its control.
