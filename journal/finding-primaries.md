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

## Wrong guesses

- **A holder may answer for every watched partition.** Sixteen readers of 4,096 partitions on one link of 256 kb/s then delayed their own start. It now names
  only the partitions whose primary has changed, and a slow handshake has a longer suspicion delay.
- **Silence and closed links cover every failure.** A primary that is cut off only from its followers answers its clients. A tap thus also searches after 2 s of busy
  replies, and such a sink tells its readers and last stages.
- **The first holder need no longer reclaim a partition.** A client of 0.3.0 would then stall for as long as no controller leads, although its paused primary has
  resumed. The delay rose from 1 s to 5 s instead.
