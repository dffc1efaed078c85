# Hedged payloads

A backup that pauses for 20 to 300 ms delays every entry of its partitions, and is back before a substitution starts. In a bare program on 180 machines, hedging
to the fastest follower cut the p99 of small streams from 2,596 ms to 282 ms, and from 78 to 50 ms beside moving primaries.

| Option | Starts after | Why not |
| --- | --- | --- |
| Substitute sooner | 15 ms and a round trip | Each start and end sends a manifest of all live entries, which for a sink are all unread results |
| Send every payload to both followers | | Half as much again on ports and disks |
| Repeat late entries within the standby's session (chosen) | 15 ms | |

The standby keeps no state for a hedge. It acknowledges each entry that comes with its payload, and the primary sends one only after all earlier uncommitted ones,
so that acknowledgment is cumulative. It is marked, because a standby's other acknowledgments promise no payload.

Single simulated runs of 30 s, in which each ingress and sink node is slow for 3% of the time. Cells are p90; p99 in ms.

| Noise | Streams | With | Without |
| --- | --- | --- | --- |
| Pauses of 20 to 200 ms | Small | 25; 133 | 32; 157 |
| | Elephants | 180; 234 | 180; 240 |
| Writes that take 80 ms more, for 0.1 to 1 s | Small | 16; 149 | 14; 159 |
| | Elephants | 155; 172 | 156; 288 |

I expected more. Half of these faults hit a primary, which no hedge avoids, and that half alone fills the slowest 1%.
