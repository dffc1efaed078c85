# Three holders that elect their primary

With two holders, every commit waited for one fixed backup, and only the controller could replace either of them. One slow machine
thus stalled all its partitions until the controller had diagnosed it and the map had spread. On 200 noisy machines that took 22,000
partition moves in 40 s. [The manual](../docs/replication.md) has the protocol.

## Options

| Option | Payload copies | A slow backup | A failed primary |
| --- | --- | --- | --- |
| Two holders, as in 0.3.0 | 2 | Stalls until the controller replaces it | Needs the controller and etcd |
| Raft with three full copies | 3, so half as much again on ports and disks | Is outrun by the other follower | Is replaced locally |
| Three holders, payloads to one follower (chosen) | 2 | Is replaced by the standby for new payloads | Is replaced locally |

The price of the third option is that a winner may lack payloads. It must fetch them from its voters before it serves, and an absent
payload may be dropped only if the quorum proves that its entry never committed.

## Decisions

- **Standbys are a list of their own in the map.** With symmetric holders, placement, repair and space accounting would all have had to
  learn which follower has which payload. With a preferred backup, they keep reasoning about two full copies.
- **A change of the follower that gets payloads restarts its session.** The manifest already handles every difference between two
  copies, so no second mechanism tracks runs of absent payloads. It costs one round trip, which is too slow for [hedging](hedging.md) single payloads.
- **A term lies within its epoch,** which rises by 1,024. Logs and stream epochs store one number, as before, and the data of earlier
  releases needs no migration. Each holder owns every eighth term, so no vote has to be stored.
- **A new preferred primary is a new epoch.** A hint that changes within an epoch would have changed the terms' owners.
- **Only a holder that has not restarted is a witness.** Its disk may be an old one. If too few witnesses remain, the election is
  blocked, and the controller compares the copies as in 0.3.0.
- **The first holder reclaims its partition** if the map does not follow an election. [Clients find the winner](finding-primaries.md) meanwhile.

## Cost

`kinsale` at `3b846fef` for 12 s on one 32-vCPU VM without steal time. The values of `controller.holder_count` alternated, and cells give the three rounds.

| | Three holders | Two holders |
| --- | --- | --- |
| Core-s/GB at 14 Gb/s, where all runs passed | 7.92, 7.76, 7.82 | 7.71, 8.12, 7.17 |
| Ingress cores | 6.58, 6.44, 6.50 | 6.36, 6.71, 5.98 |
| Sink cores | 1.31, 1.27, 1.27 | 1.16, 1.24, 1.09 |
| p50 ms | 17, 17, 17 | 16, 18, 15 |
| p99 ms: small streams; elephants | 37, 38, 37; 56, 59, 75 | 31, 32, 28; 57, 57, 49 |
| At 18 Gb/s | Passed; 14% busy; 17% busy | Passed; passed; elephant p99 116 ms, no busy reply |

The standby adds about 2% to the CPU time, which is within the noise, 9% to the sink's, and 6 ms to the p99 of small streams. I had expected more, because
18 Gb/s passed before the change and failed after it, but those runs were on different VMs. Only three holders collapsed at 18 Gb/s, and did so in two of
three further runs. Three runs with two holders are too few to attribute that to the standby.

## Wrong guesses

- **Fixed timeouts of 0.3 s for a substitution and 0.5 s for an election.** A surge beyond sink ports of 5 Mb/s then caused over 100
  substitutions, each of which added load, and stalled another tenant for 47 s. Counting only delay beyond the link's queue gave 14.8 s.
  Waiting for four times the link's usual delay, and for twice the longest recent gap between heartbeats, gave 3 to 9 s.
- **A backup is late when an entry is unacknowledged.** An unfinished entry has no acknowledgment to wait for, and hid a silent backup.
- **A candidate may keep trying.** One that could not win kept resetting the timer of the first holder, which could.
- **An appointment ends with its epoch.** After a power loss no holder is a witness, so a map change before the first commit blocked the
  partition again.
- **Heartbeats are free.** They restarted the timer of the commit index's piggyback, which delayed releases.
- **A substitution ends when the backup has caught up.** With the primary's ports 70% busy it never did, and 68% of the throughput
  remained. It now ends after 1 s of progress.
- **Streams that a standby has spared need no pacing.** Their second copies overloaded a survivor seconds later, and unaffected streams
  kept 71% of their throughput in 2 of 12 seeds. With their backlog as excess traffic, the worst of 18 seeds is 97%.
- **The remaining stalls of that surge came from elections, or from moves.** About one seed in 25 still exceeded 10 s without elections
  and substitutions, and as many without partition moves. Postponing stream moves made it 5 of 40. The cause was the sink's
  replication queue of up to 3 s, in which the fences of new routes timed out. Limited to 300 ms, it leaves none of 84 seeds above 10 s;
  limits of 100 ms and 1 s each left three.
- **A third holder only adds availability.** Two lost disks stop every partition that has both among its three holders, which is three
  times as many partitions as before, because the survivor cannot prove that the two committed nothing without it.
- **A recovery may keep whatever a standby has.** It keeps the sink's stream entries, which have no payload, and drops the results. The
  sink then ended each finished stream with an error whose origin no reader knew. The stream's entry now has the origin of its next
  chunk, in 8 appended bytes. That also cured the second end after a deletion of the stream's results.
- **A backup that makes progress may be awaited.** With ports of 1 Mb/s and a backlog of 4 MB, it then blocks commits for over 10 s.
  Its substitute now [becomes the backup](handovers.md) instead.

## Checks

The simulator's profile `elections` alternates faults among a partition's holders. The bugs of the protocol's abstract model are planted
in `sim/planted_bugs`. Random cluster schedules find few of them, because most need three faults in one order within a second, so
`tests/replication/election_test.cpp` has directed schedules. One bug of the model has no patch: a candidate that judges its quorum by a
later map. Its followers refuse the earlier epoch's term, so it can commit nothing.
