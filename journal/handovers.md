# Handovers, and the exchange of a slow backup

On 200 virtual machines, 5 to 10% of the machines lost over a core at any time, and some paths from a tap carried only 100 to 350 Mb/s. Elephants
stayed behind those for 5 to 30 s, while the controller made 150 to 400 partition moves per second. In a bare program, moving primaries
among three holders cut the p99 of small streams from 2,596 ms to 64 ms. [The manual](../docs/replication.md#handovers) has the rules.

## Decisions

- **A primary hands over only to a complete backup.** A standby would fetch every payload while the partition is stopped. To reach the standby, the
  primary first makes it the backup, and the streams continue meanwhile.
- **An exchange needs no new safety argument.** An election already takes each payload from whichever voter has it, so it is a substitution that does not end.
- **The map follows every 2 s, with both holders complete.** Without that, the controller's accounts of space and load would be wrong for good, and clients of 0.3.0
  would not find the primary. Adopting each change at once, with a verification, took two map versions for each.
- **A checkpoint precedes each move,** for at most 0.6 s. See [below](#why-elephants-stayed-for-9-to-17-s).
- **A shard measures itself by the median of its links.** Its thread, ports and disk all show there, and one slow follower does not.

## Against their absence

Single simulated runs, before the controller's own remedies were deleted. Cells are the p99 in ms of small streams; elephants.

| Scenario | With | Without |
| --- | --- | --- |
| `rated_20_machines`, a fifth of the bytes | 46; 88 | 49; 1,112 |
| `stragglers`, seconds 18 to 35, before the weighting below | 60; 66 | 80; 1,680 |
| Slow CPUs and disks for 1 to 5 s, a tenth of the time, for 60 s | 148; 399 | 148; 405 |
| The same for 150 s, before the weighting | 194; 660, with 6,960 moves | 176; 577, with 1,486 |

## Wrong guesses

- **Any delay over 30 ms that lasts a second is worth a move.** Disks that were 40 ms slow for about 3 s then moved 5,500 partitions, each as the episode ended. A tick now
  counts in proportion to its delay, up to 200 ms.
- **A mean over 300 ms shows lasting slowness.** After one pause of 0.4 s it stays above 30 ms for over a second. Evidence now accumulates from the samples of single ticks.
- **A stream whose chunks arrive without a pause lags.** So does every file, and each of twenty streams that share one link; the handovers stalled those for over 10 s.
  Only a live stream with most of its partition's bytes counts.
- **A primary's queue shows that it is slow.** A file fills the queue of whichever node it is on. With six files and 30 light streams on three real nodes with two ports of 30 Mb/s,
  212 to 235 handovers in 65 s cut the throughput from 71 to 53 Mb/s. A partition with a file now stays, and the light ones still leave: 69 Mb/s against 68 without handovers,
  and a light stream's p99 of 1.1 s against 2.1 s, in one run each. Live streams that saturate every holder were not measured.
- **A partition with late results should stay.** On a starved host, reassembly is starved too, so the slowest primaries never handed over. It only waits three times as long.
- **A queue after a failure shows a slow survivor.** With ports 70% busy, the survivors passed their backlog around, and unaffected streams kept 62% of their throughput
  in the worst of six seeds, against 97% without handovers. A shard now ignores its delays for 8 s after it has taken a partition over from a failed primary.
- **A handover needs no controller.** Without one, the slow first holder reclaimed its partition after 5 s, and took 4.4 s to fetch the payloads. Without that reclaim,
  clients of 0.3.0 would stall. So no handover starts while no controller leads.

## Why elephants stayed for 9 to 17 s

The simulator showed none of these causes. They come from the chunks' waits and the shards' status on 200 machines.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each swap by the controller counted as a takeover, and suspended all of its target's remedies for 8 s. Swaps came every 2 s. | Shards with 20 to 77 ms of delay for 24 s made no handover. | Only a predecessor that has failed, or has 100 ms of delay, counts. |
| A starved machine's delay is below the threshold of 30 ms. | The median delay is 4 ms at under 0.1 lost cores, 11 ms at 1 to 1.5, and 21 to 35 ms above. | The threshold is 12 ms, against the followers' median. Fast ticks erase no evidence while the mean is slow. |
| A lagging stream tried its holders in a fixed order. | One returned twice to a machine that lost 1.8 cores. | It skips slow holders, and the rate of each trial passes to the successor. |
| Three rules guessed whether a stream was catching up, from its earlier rate. | An elephant that lags from its start has none. | The tap announces its backlog. |
| I had assumed that an elephant has a checkpoint every chunk or two. With the real stages it has one in up to 2.5 s. | The first chunk after a handover waited 0.3 to 1.2 s for the replay, and a new backup fetched as much, as excess traffic. | A checkpoint precedes each move. |
| The controller adopted a handover before the new backup was complete, and so gave the payloads to the slow predecessor again. | By reading | The winner reports once its backup is complete, or after 1.5 s. |
| The transport's [window](multi-port-hashing.md#jitter) held slow pairs at 100 to 350 Mb/s. | Sockets were limited by the application. | It covers the jitter. |

One run each on the same 200 machines, with the earlier controller. Cells are for the sites with a healthy tap machine.

| Version | Small streams' p99, ms | Elephants' p90; p99, ms |
| --- | --- | --- |
| The window alone, with `routing.handovers = false` | 189 | 842; 11,186 |
| All but the first change | 191 | 964; 5,256 |
| All | 128 | 174; 1,765 |

The other changes were not measured apart. A tap that is itself the limit still looks like a slow path, and now costs two handovers per 30 s at most.
A first version also moved a stream that had just become heavy and filled its primary's ports: 64 handovers raised the p99 of `sudden_elephants`, at a quarter of its bytes, from 3.5 to 5.8 s.
Such a stream now waits until the controller has made room.

## Bugs that the new random schedules found

Both were older than handovers, and needed a power loss and a damaged disk. Four of 3,000 schedules showed them, and none of 7,800 afterwards.

- A follower knew of a commit that its new primary did not. It fetched the entries that this commit had released, and its copy had a gap meanwhile. A primary now first applies every commit that its
  voters or the controller know.
- A follower dropped an entry whose releases it had applied only in memory. The released entries reappeared at the next start, and one without its payload made a complete copy look incomplete.
