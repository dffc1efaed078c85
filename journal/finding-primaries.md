# How clients find an elected primary

The holders elected a successor within a second, but taps, readers and last stages read the primary only from the map. So a failover still
waited for the controller's failure detection, 1.5 s or more, and without etcd it never ended.

| Option | Cost in good times | Finds a silent primary's successor | Why not |
| --- | --- | --- | --- |
| A standing link to every holder | Three times the connections: 90,000 with 30,000 taps | At once | The cost |
| Try the next holder after a timeout | None | After the link's timeout, 1.5 s and more | Leaving a primary discards a chunk in flight, so the timeout must be long |
| Hints on the links of each service | None | After a quarter of the timeout | Three clients and three servers would each implement it |
| A service of its own, asked on suspicion (chosen) | None | After a quarter of the timeout | A first question costs a handshake, so a live primary also redirects in band |

A search leaves the link to the primary alone, so a false suspicion costs only two small links for 5 s. The holders push changes while it lasts:
polling every 100 ms would have been 600,000 messages per second from 30,000 taps in an overload.

In the simulator, with etcd stopped, one stream stalls for under 0.5 s after a crash of its ingress or sink primary, and for under 1.5 s after a silent
failure. `faults/crash_node` stalled 2.2 s before, and 1.4 s after.

On real processes, `bench/measure-failover-stalls` failed one node of each role in turn, under a tenth of `kinsale`'s streams at 0.6 Gb/s. That kept three cores of a
busy machine 80% occupied, with four ingress and sink nodes. Cells are the longest stall in seconds, as the range of one to three runs.

| Role | Killed | Killed, no etcd | Silent | Silent, no etcd |
| --- | --- | --- | --- | --- |
| Ingress | 1.3 to 2.1 | 0.6 | 2.2 | 0.9 to 1.1 |
| Each stage | 0.1 to 0.2 | 0.1 to 0.2 | 1.1 to 1.4 | 1.1 to 1.5 |
| Sink | 0.7 | 0.3 | 1.4 | 0.6 to 0.7, and once 25 |

The goals are 1 s and 2 s. Three things remain:

- Ingress and sink fail over more slowly with a controller than without one. At low load that was a lack of CPU time: with four cores of its own, a killed ingress node stalls streams for 0.3 s either way,
  and the simulator shows no difference. At 70% of the capacity [it is real](../docs/performance.md#failover-stalls): 1.1 to 2.8 s against 0.5 to 0.7. Probably the new epochs and backfills of the repair take the time that the
  replay needs. Delaying the repair by a second was not tried.
- In that one run, 15 chunks had no result when it ended. It has not recurred.
- Without a controller, a reader took 3.4 s to find a successor if another sink had paused for 2.5 s shortly before. The suspicion delay is a quarter of the link's
  timeout, which a client's links learn together, so that pause probably raised it.

## Wrong guesses

- **A holder may answer for every watched partition.** Sixteen readers of 4,096 partitions on one link of 256 kb/s then delayed their own start. It now names
  only the partitions whose primary has changed, and a slow handshake has a longer suspicion delay.
- **Silence and closed links cover every failure.** A primary that is cut off only from its followers answers its clients. A tap thus also searches after 2 s of busy
  replies, and such a sink tells its readers and last stages.
- **The first holder need no longer reclaim a partition.** A client of 0.3.0 would then stall for as long as no controller leads, although its paused primary has
  resumed. The delay rose from 1 s to 5 s instead.
