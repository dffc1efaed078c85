# ZV1: clients that share 256 kb/s take over 10 s to leave a failed node (open)

**Found by** a model tester, with 4,096 partitions, `tbf rate 256kbit burst 4k latency 200ms` in each direction, and SIGSTOP of a primary.

| Link | Failed node | Runs over 10 s | Longest stall |
| --- | --- | --- | --- |
| One reader beside a download | sink | 5 of 6 | Python 22.3 s, C++ 14.0 s |
| 4 readers | sink | 2 of 2 | C++ 14.9 s, Python 12.7 s |
| 4 readers beside a download | sink | 2 of 2 | Python 29.5 s, `results` 25.9 s |
| 3 taps beside an upload | ingress | 2 of 2 | Python 16.8 s, `send` 9.3 s |
| One client alone | either | 0 of 4 | 4.8 s |

The runs with a stall were not checked for lost or repeated results. The saturated link was not run without a fault, so TCP's backoff may be a part of these times.

**Probable cause.** The failover's own bytes. Each process gets its own map update, about 39 KB for Python, and each reader requests a third of the partitions again.
The simulator's link loses no packets, and there the stall grows with the number of readers, while every result arrives once:

| Readers | 1 | 2 | 4 | 8 | 12 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Stall, s | 1.4 | 2.3 | 3.9 | 7.7 | 10.7 | 22.9 |

**Not tried.** No fix was attempted. A smaller update or request changes the wire protocol.

**Test.** `ReadersThatShareASlowLinkKeepTheStallLimit`, with 16 readers, is expected to fail. `SoleReaderKeepsTheStallLimit` is its control. No test covers taps or Python on this link.
