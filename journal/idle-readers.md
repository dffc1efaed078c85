# Readers that get no results

## Problem

Each customer has a reader, and most wait. After `SubscriptionIndex`, the sink's own code no longer visited them, but 600 readers still added 17 to 30% to the sinks'
CPU time. A reader pinged every sink each 0.6 s, got five confirmations of the map per second and every version, and each of its links was ticked 25 times per second.

## Options

| Option | Verdict |
| --- | --- |
| Send the map on a sink link, as [for taps](client-maps.md) | A reader has partitions everywhere, so most versions would concern it. |
| **An idle reader follows no map** | Chosen. A sink tells it of each partition that it no longer leads, or is silent. It then needs a snapshot. |
| A new primary tells its readers, so that they need no pings | A new message for every client library, and a reader need not have a link to that shard. |
| **Pings back off to 5.6 s after 15 s without a message** | Chosen. With the search for the successor, that stays within P3. |
| **The sink skips the ticks of such a link** until its next input, output or ping | Chosen. |

The cost: if a sink falls silent while a reader is idle, that reader's next result can be 7 s late, instead of 1.5. A reader that gets results from any sink follows the map, as before.
`export` always does, because its jobs share the map of another thread. Each handover of a sink partition wakes all readers for 15 s. Python readers, and those of 0.3.0, ping as before.

## Measurements

Three sinks, and 200 streams of one tenant with 5,000 results per second. 3,000 C++ readers of other tenants, each with its own connections. The machine was busy, so the sinks' time is
relative to that of the stages, in three samples of 6 s. The three changes were not measured apart.

| | Sink cores | Relative to the stages |
| --- | --- | --- |
| Before the readers connect | 0.35 to 0.40 | 0.53, 0.55, 0.56 |
| With them | 0.47 to 0.50 | 0.65, 0.64, 0.65 |
| After they have left, with a fuller log | 0.46 to 0.50 | 0.61, 0.60, 0.62 |

So they add about 12% to the mean of the other two rows, or 0.05 cores. The aim was 10%. A reader of all partitions also takes 170 kB on each of three sinks, for its positions.

## A new primary announces itself

The 7 s above broke the aim of 2 s for a silent failure, so the option that was rejected is now added. `Subscribe` says whether a client accepts the message, and an idle reader opens a link to
each holder of its partitions, which adds none for a reader of all. The simulated failover takes under 1.5 s, with and without etcd. The pings remain for a successor that became a holder while the reader had no map.

`experiments/idle_readers` repeats the measurement on an idle 32-vCPU VM: 0.364 cores before, 0.481 with the readers, and 0.494 after them. That is 12% above the mean again, **so the aim is not shown.**
The sinks' time without readers drifts by more than that within the run.

## A control of the same age

The experiment now runs a second cluster without readers beside the first, which removes that drift. Two costs were cut before: a tick no longer touches a dormant link, and a leadership proof no longer
visits the readers that wait for a later one (4% of the sinks' time while 3,000 resubscribed).

**The aim is missed: 3,000 readers add 20, 25 and 23%,** or 0.10 to 0.12 cores, in three samples of one run. Other cores of that VM were filling 80 GB of tmpfs meanwhile. 300 `results --follow` processes added 18% within 5 s of their start.

The cost is that of links which are not dormant. In profiles on an overloaded machine, 500 readers added no function with over 0.4% of the samples. With 3,000, the links' ticks took 30%, even 70 s after the first had connected,
and the sinks had unfinished handshakes. Why those links stay awake is not known. The suspect is the experiment, whose one thread serves 9,000 links and may answer late. A handover of a sink partition also wakes every reader for 15 s.
With the readers in six processes on that machine, one sink lost nearly all its partitions while they subscribed, and they were still resubscribing 40 s later.
Each subscribes to all 4,096 partitions, so their wake-ups may themselves cause the next handover. A profile on idle cores would tell.
