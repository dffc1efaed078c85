# Repairing a failed holder after the elections

At 70% of one machine's capacity, a killed holder stalled streams for up to 2.8 s, but for only 0.7 s with etcd stopped. So the controller made it worse.
Within 0.1 s it gave a new epoch to every partition of the failed node, which is all of them in a role of three. Each epoch costs an election and two manifests, and two thirds a backfill,
just when a third of the streams replay. The slowest chunks waited for their routes. The simulator does not show this (0.3 s), because its stages have no state to restore.

## Options

The longest stall in seconds, ingress; then sink. `kinsale` at 13 Gb/s on 32 Zen 3 cores, with `558ccbe3` and a switch; the options alternated.

| The controller repairs | Killed, two runs | Silent | Fully replicated after, s |
| --- | --- | --- | --- |
| At once | 1.31; 1.40, and 1.10; 2.32 | 1.64; 2.70 | 2.6 to 3.3 |
| A failed primary's partitions at once, and the others later | 0.88; 1.25, and 0.88; 1.06 | 1.65; 1.91 | 2.7 to 3.5 |
| **Chosen:** all later | 0.65; 0.98, and 0.79; 0.57 | 1.78; 1.27 | 2.9 to 3.5 |

"Later" is a quarter of the partitions every 0.5 s, from 1 s after the detection on. Full replication hardly takes longer, because the backfills no longer compete with the replays.
A late map needs no safety argument of its own. A partition waits only if it has a standby, exactly one holder is down, and no earlier repair is unfinished. A further failure does not extend the wait.

The price is that clients of 0.3.0, which only read the map, find a new primary 1 to 2.5 s later. An epoch that keeps the primary still pauses it for two round trips; I did not change that.

## What followed from it

The table's build had none of these four changes, and the runs were not repeated with them.

- **An idle role is repaired at once.** Otherwise requests that need every primary failed for longer, for no gain.
- **A client that finds its primary down in the map searches at once.** Only a link's fault started a search, and no link is opened to a node that is down. A simulated storm stalled for 2.4 s instead of 1.4.
- **A new primary's streams yield if any holder is down,** since the map no longer shows an incomplete backup by then.
- **A new leader holds down a node that the stored map lists as down.** It used to recognize one by its having no partitions. A slow node otherwise returned after 10 s, and stalled streams for 5.7 s.

## Still missed

A silent decoder stalled streams for 2.1 s in two earlier runs at 14 Gb/s, against the goal of 2 s, and for 1.5 s without etcd; a killed one for 0.5 and 0.2 s. Each run had lost an ingress node and a sink in the 10 s before.
The controller needs 1.5 s to declare a stage node down. It was not measured again.

Three ingress nodes with four ports of 8 Mb/s at 43%, of which one pauses for 3 s, miss P3's 80% for unaffected streams. Their worst second has 44 to 70% in four simulated seeds, and had 50 to 79% before this change.
Nothing collapses: the longest stall is 3.6 s, and in the first seed the backlog is gone 6 s after the fault. The survivors' ports are 98% busy meanwhile. I did not find out which traffic takes the unaffected streams' share; the pause and the node's return each cause a dip.
