# Most of 20 taps gave up on one link of 256 kb/s with TLS

**Found by** a model's check of the clients on slow links.

**Symptom.** Of 20 C++ `Tap` processes with 75 kB each, 12 gave up, and 4 of 20 Python processes. The link was a packet forwarder between two TUN devices, with a
rate, a delay and a tail-drop queue of 50 ms and 4 kB in each direction. It needs 50 s for the payload.

**Causes and fixes.** Forty connections share a queue of three packets, which dropped 80% of the full-sized ones.

| Cause | Fix |
| --- | --- |
| A first contact had 10 s, although handshakes had been answered | After a late answer it has the client's timeout |
| Only a whole frame of 8 KiB was progress, and each replaced connection started it again | Ingress's reports of a partial frame are progress, for 4 minutes |
| Each replaced connection sent its window of 16 KiB again | After waits of over 1 s, a tap's window starts at 4 KiB, and can shrink to that |
| Five map confirmations a second and their acknowledgments took 70% of the link, by calculation | A link with waits of over 200 ms gets every second one |
| Python started a handshake every 0.25 s, and a map request every 0.5 s: 2,866 SYNs | Both intervals grow by the last handshake's duration: 377 SYNs |

| C++ variant, one or two runs each | Gave up | Seconds |
| --- | --- | --- |
| Before | 10 to 12 | |
| 60 s for a first contact, and 2 or 3 times fewer confirmations | 6 to 9 | |
| That, and a segment size of 536 | 5 | |
| That, and instead 10 s more before a connection is replaced | 4 | |
| That, and instead partial frames as progress | 0 | 225 |
| All fixes but the window | 0 to 1 | 300 to 335 |
| The same, and 8 s more before a connection is replaced | 0 | 211 |
| All fixes, with 400 ms for the window | 0 | 162 to 163 |
| All fixes | 0 | 153 |

A later replacement was rejected, because it would also delay the recovery from an outage. With 400 ms, the small window also applied to a slow
ingress port, and lengthened a stall in `SlowPortsTest` beyond 10 s.

**Cost.** A tap that has recently waited for over 1 s needs one more round trip on a new connection. A distant cluster that answers a handshake and gives no map is reported
after the timeout instead of 10 s. Such a link still carries about 3.5 times the payload; one `send` of the 20 files takes 63 s.

**Tests.** `test_cluster_that_has_answered_late_gets_the_whole_timeout`, `PartsOfAFrameAreProgress`, `TapAfterASlowHandshakeStartsWithOneSmallFrame`,
`SlowLinkGetsHalfOfTheConfirmations`.
