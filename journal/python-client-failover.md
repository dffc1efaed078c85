# Paused nodes and the Python client

## Problem

A 30-minute promise check had a stall of 6.4 s in a Python tap. The client contacted one node at a time, and a paused node
accepts connections, so each cost the 3 s silence timeout: the primary of the open link, a random seed, the same primary again
if the map was not yet changed, and so on. Seeds were drawn with replacement, so there was no bound. The promise check hid most
of this: its subclass of the client asked four seeds at once. That override is removed.

## Measurement

100 streams, each with a tap and a reader, send a chunk every 0.2 s. The leader, its etcd member, an ingress node and a sink
are paused, which is three of the nine seeds. All on 4 cores, with the two versions run alternately.

| Client | Longest gap between results, 3 runs | Streams above 5 s | Above 10 s |
| --- | --- | --- | --- |
| One attempt at a time | 12.4, 12.6, 12.7 s | 19, 16, 18 | 1, 3, 2 |
| Overlapping attempts | 4.0, 4.1, 3.8 s | 0 | 0 |

## Options

| Option | Outcome |
| --- | --- |
| Try the next seed after 0.25 s, as the C++ client does | Chosen. The map changes within 3 s in these runs, so this should be the whole gain above. |
| Fetch the map every 0.5 s during a primary's handshake, and give up when it is replaced | Chosen. Otherwise a failover of 6 s, which the loss of the leader allows, would stall for up to 9 s before any replay. Not measured alone. |
| Overlap whole attempts, from the map to the primary | Not built: a reader of many shards needs more than 0.25 s without any fault, and would connect to all of them repeatedly. |
| Avoid a node that has just timed out | Not built: each paused seed would still cost 3 s once, and a primary that resumes must be tried again. |
| A shorter handshake timeout | Not built: a distant or busy node could never be reached. |
| Follow the map | Not built: it would save up to 1.5 s more, but a blocking client would need a permanent thread to answer pings. |
