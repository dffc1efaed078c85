# AL4: on a slow uplink the link times out in every attempt

**Found by.** A model tester.

**Symptom.** `send` of 1.5 MB over 500 kb/s exited 11 with nothing accepted: "did not answer for 1500 ms".

**Cause.** A new connection assumed 1 Gb/s and queued 500 kB. The receiver said nothing until a frame was complete, and the ping
waited behind the data. The timeouts for a credit return, a missing frame and one connection had the same mistake, and so had
the map client's. A TLS record of 16 kB hid progress in the same way.

**Fix.** The receiver reports an incomplete frame every 40 ms, and any arriving data suspends the timeouts of answers that may
be behind it. A window holds at most 500 ms of queue, and a client's starts at 16 KiB. TCP's own backoff still makes a congested
connection silent for seconds, so a client link's timeouts grow by eight times its longest recent wait, up to 30 s. That does not
slow a failover, which a client learns from the map.

With that, 200 streams over 20 Mb/s with a 600 ms round trip still sent 166 to 249 MB for 100 MB: the balancer moved their partitions, which
discarded the chunks in transfer. A partition with a chunk that has been arriving for 2 s now stays in place unless its shard is
congested or slow. The same run sends 107 MB, and one with a 20 ms round trip 126 MB. All figures include IP headers.

**Failed attempts.** Taking an unfinished wait as a delay sample let a peer that talks but never acknowledges raise its own
timeout. TCP's acknowledgments were not used, because a paused process's kernel sends them too.

**Cost.** A new client connection needs about two more round trips for a large chunk. On a slow network, ingress notices a
silently dead tap after up to 35 s instead of 3.

**Tests.** `SlowLinkTest`, `SlowNetworkTest`, `MapClientTest.ReceivesAMapWhoseTransferOutlastsEveryTimeout`,
`LaggingPartitionsTest.PartitionsMoveForLoadOnlyAfterTheirLongTransfers`.

**Later check on real processes.** Clients with default options ran in a network namespace, behind `tbf` with a 50 ms queue in both directions, or a
delay line. All exited 0 with every byte accepted, or with the results of a local reader. Seconds, one run each on a loaded machine:

| Link and input | `send` | C++ `Tap` | Python `send_file` | `results` | `export --once` | C++ `Consumer` | Python reader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 256 kb/s; 1.5 MB in, 0.5 MB out | 55 | 54 | 52 | 22 | 69 | 21 | 21 |
| 20 Mb/s, 200 streams; 100 MB in, 18 MB out | 47 | 60 | 51 to 54 | 8 | 8 | 8 | 8 |
| 600 ms round trip, TLS; 20 MB in, 0.8 MB out | 39 | 18 | 31 | 12 | 11 | 12 | 10 |

Combinations of these found [Python's map requests](python-map-requests.md).
