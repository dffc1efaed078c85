# The search for a lagging elephant's holders

On [200 machines](full-size.md#with-jitter-in-the-windows-and-handovers-by-measured-speed), elephants of healthy taps had a p90 of 2 to 3.4 s, against 64 ms in a bare program.
34% of their chunks took over 190 ms: 27% waited at the tap, and 2% for a route. With a healthy primary too, 19% of the seconds had a backlog, and in three quarters of those the link to the backup was the limit, at a median of 416 Mb/s.
So an elephant waits for a fast pair of machines. It does not wait for reassembly, and a move's pause (a median of 0.4 s) is the smaller part.

## The reproduction

`simulated/rated_20_machines` with 28 shared hosts, 8 elephants, pairs of 250 to 1,300 Mb/s, and ports of 3 Gb/s, of which four always and 16 for some seconds have 30 to 50%. For the experiment, the elephants'
snapshots were padded to 3 MB, and the controller planned every 2 s, as with 200 nodes; the first row still planned every 0.5 s. It ran at a tenth of the bytes, where windows hold ten times as much time and moves cost more than in reality.
A log line for each verdict on a lag showed the causes.

| Cause | Change |
| --- | --- |
| A stream at 280 of 450 Mb/s counted as catching up for 10 s. The tap sends in bursts, so its announced backlog often falls by a chunk. | Its rate is compared with its source's, averaged over 4 s. |
| No handover started while a replaced standby was still listed, in one case for 15 s. | Only a retired holder that has failed prevents it. |
| A slow backup got the partition next, and the backoff also delayed a holder that had never been tried. | Trials are kept by duty, and only handovers back off. |
| The controller replaced the map's standby by a timer, even if that had become the backup. | The primary asks for it, as soon as the standby has failed a trial. |
| The followers were exchanged back and forth, because the link in use always has the longer delay. | A lagging stream's backup is judged only by trials. |
| A new backup's backfill of up to 140 MB halved the rate of its own trial. | It waits for the checkpoint, which releases most of it. |
| The controller moved elephants for load, and so off their fast pairs. A move of the backup ran at 100 Mb/s for 4 s. | A lone oversized partition does not move for load. |
| No neighbor was left as a candidate. | Any shard may be one. |

The elephants' p90 in seconds, for seeds 1, 4, 5 and 7; each row includes the earlier ones.

| Version | p90 | Seeds 2, 3, 6 |
| --- | --- | --- |
| Before | 10.3, 10.2, 10.7, 14.6 | 3.9, 0.2, 3.5 |
| Trials by duty, and standbys on request | 11.4, 11.4, 22.1, 4.1 | |
| No move for load of any lagging partition | 10.2, 7.0, 8.2, 4.1 | |
| The source's rate, no exchange by delay, and the later backfill | 9.0, 7.2, 9.0, 0.3 | |
| The request precedes the next trial's end; no move of an oversized partition from a shard without congestion | 9.3, 6.8, 8.5, 0.3 | 2.7, 7.1, 4.5 |
| Instead of the latter, a lone one never moves; any shard is a candidate | 1.3, 1.8, 17.6, 1.0 | 1.2, 1.7, 2.4 |
| **Chosen:** without the rule of the third row, which would also keep two sudden elephants on one shard | 10.6, 7.7, 7.9, 1.1 | 1.2, 0.9, 2.4 |

One unlucky elephant of eight sets a p90, so these rows do not rank the single changes, and the last two may differ by chance. I chose on these seeds.
The evidence for the sum is from [real machines](full-size.md#with-fresh-candidates-for-lagging-elephants): 7% of the chunks took over 190 ms instead of 34%, and the p90 was 113 to 201 ms.

## Wrong guess, and what was not built

- **A better order of trials among three holders is enough.** Alone it gained nothing. Two or three neighbors are often all slow, and the controller undid what the trials had found.
- **Splitting a stream's payloads over both followers,** as the bare program does, would remove the backup's link as a limit. No holder would then be complete, which the repair and the handovers rely on.

## The other scenarios

One simulated run of each, on the final code. `stragglers` passes with a p99 of 72 ms for small streams and 75 for elephants, and so does `slow_of_three`.
The 150 s of randomly slow holders **miss their limit of 300 ms** for the small streams' p99: it is 441 ms, and was 312 in one run just before these changes. Its elephants (910 ms) and 1,495 moves are within their limits.
I did not find the cause, nor whether the difference is chance.
