# One stream in lanes

## Problem

One stream stopped at 4.5 Gb/s, and at 2.5 with real traffic. The tap, the ingress primary and `reassembly` each cost 1.0 to 1.3
core-s/GB on one thread, so parallel stages alone gain nothing: the split must precede ingress. Independent lanes are no solution. With 16, a
/24 scan raised no alert, and 87 to 97% of the flows had other host features. After `decode`, the records have 1% of the bytes (real traffic: 6%),
so one thread can take their merge.

## Where the merge runs

| Option | Verdict |
| --- | --- |
| Lanes end in the sink; a merger consumes them and is the tap of the merged stream | It needs hidden results and a reserved consumer in the sink, a place for the merger to run, and its own election. Two more log passes. |
| `feature_extraction` joins K routes | No second log pass, but one checkpoint spans all lanes. Any failure replays every lane's reassembly, and routes branch. |
| Raw chunks striped over partitions, and split in the cluster | K x K channels, and a failure of any stripe restarts every lane. |
| **Lanes end at the merged stream's ingress primary, which plays their sink** | Chosen. Accept marks, checkpoints, replay and failover are those of any route, and the sink is unchanged. It adds one reply, one entry kind and one appended field. |

The merged stream passes `reassembly` and `decode` as a no-op instead of starting at a later hop. That costs two hops for a few percent of the bytes,
and leaves hop indexes, checkpoints and node selection as they are.

## What is accepted

A crashed tap leaves the lanes at different rounds, and its successor may cut the input elsewhere.

| Option | Verdict |
| --- | --- |
| Each lane is an ordinary stream with its own generations | A rerun with another chunk size, or of a file that has grown, repeats packets. A live round needs an atomic write to K spools. |
| A round is accepted when all lanes have it; the successor skips by lane | The successor must reproduce the splitter's state exactly, or a fragment is lost or repeated. The merged position lags what was acknowledged, which the comparison of generations cannot tolerate. |
| **The merged stream's log entry is the commit point; a new lane epoch rewinds the lanes** | Chosen. A lane's checkpoint never passes the merged rounds (I11), so a rewind is a reroute. The tap's spool, generations and reruns are unchanged, because they see one stream. The cost is that acceptance waits for `decode`. |

A round's records can exceed any log: at the end of a stream, every flow ends. So a round is cut into chunks of 1 MiB, and each is preceded by
a position entry with the bytes merged of each lane. The merge looks only at each lane's next record, so those offsets are all of its state.

## The lane format

pcapng with the offset in an option was the first plan. The lanes would then repeat the search for damage, and report it K times. The splitter now does all
framing, and writes records of 32 bytes plus the packet. It makes no decision about time: it copies a timestamp to the other lanes once a second, and every
timestamp for 300 packets after a jump, so each lane's own rules see what one lane would. It holds no packet between rounds, because the tap
releases a round once it is accepted.

A round is one ordinary chunk, not K of them. Lane chunks of 250 KB are the size that the data path is tuned for, and the `chunk` events stay those of one lane.

## Where the time goes

Core-s/GB in the median run of [16 lanes](../docs/performance.md#one-stream), with 8 ingress nodes:

| Role | Mix | Its busiest thread | Real traffic | Its busiest thread |
| --- | --- | --- | --- | --- |
| Tap | 1.74 | **0.39** | 1.80 | 0.41 |
| Ingress | 2.25 | 0.31 | 3.19 | **0.51** |
| Reassembly | 1.93 | 0.28 | 2.97 | 0.43 |
| Decode | 0.35 | 0.12 | 1.18 | 0.42 |
| Feature extraction and classification | 0.13 | 0.06 | 0.56 | 0.33 |
| Sink | 0.17 | 0.09 | 0.55 | 0.31 |

25 Gb/s allows a thread 0.32. The tap's first thread clears a chunk's buffer, waits for four threads to read it, finds its records and computes the stream checksum, in
that order. On another machine, those threads and a single scan took it from 0.9 to 0.25. Single runs with 8, 10 and 24 lanes gave 18.4, 17.3 and 13.1 Gb/s, so more lanes do not help. Real traffic has no thread above 60% of its time.

**Reading one chunk ahead was tried, and removed.** It took that thread from 0.49 to 0.32 core-s/GB, but the stream's rate did not follow:

| Gb/s, single runs on one machine | Mix | Real traffic |
| --- | --- | --- |
| Without it, 16 lanes | 13.1 | 10.8 |
| With it, 16 lanes | 15.6, 19.3 | 7.2, 7.3 |
| With it, 10 lanes | 14.4, 14.8 | 7.2, 7.9 |

No thread was then above 80% of its time, so the limit seemed to be a wait.

### A trace of the rounds

The tap then counted its rounds between the steps every 10 ms. A queue forms before the slowest step. These are single runs of 12 GB of the mix or 8 GB of real traffic, on 32 Zen 3 cores, without each run's first second.
The "fast reader" is an experiment that skipped the checksum and reused buffers.

| Run, 16 lanes | Gb/s | Rounds before the split | Before a lane's start | Before all lanes accept | Before the merge | Busiest threads, % |
| --- | --- | --- | --- | --- | --- | --- |
| Mix, 8 ingress nodes | 12.9 | 0 | 0-9 | 10-13 | 3-10 | **Tap 86**, ingress 54 |
| The same, fast reader | 17.8 | 1-2 | **28-70** | 13-23 | 20-71 | **Ingress 75**, reassembly 63, tap 51 |
| Mix, 16 ingress nodes, fast reader | 21.2 | 1 | 1-3 | 17-20 | 7-14 | Ingress 60, **tap 58** |
| Real, 16 ingress and 3 decode nodes, fast reader | 12-20 until accepted | 1-5 | 2-3 | 9-15 | **96-119** | |

So no window, credit or round trip was the limit: the window of 128 rounds filled only behind a slow node, the merge used under 0.7 s of CPU time, and no lane got a busy reply. The wrong guess was that a thread at 75% has spare time.
The tap's first thread sleeps while others read its chunk, and a lane's load varies by round, so each step saturates at 60 to 85%. There were three such steps in a row, which is why relieving only one gained nothing:

1. **The tap's first thread.** The reading threads now compute the CRC of their pieces, and released rounds return their buffers, so it neither checksums nor clears a chunk.
2. **An ingress node with two lanes,** and the copies of others. The measurement now has one node for each lane.
3. **Decode,** for real traffic. It now has six nodes.

A short file of real traffic also pays for its end: none of its flows times out, so the last round has all `flow` events, and single threads of `classification` and the sink take 1.3 s or more for them.

With all three, at `8b167e93`, in three runs from the tap's start to the last line:

| 16 lanes | Gb/s | Before | Core-s/GB | Target |
| --- | --- | --- | --- | --- |
| Mix, 12 GB | 16.1, 18.3, 19.0 | 15.8 (13.0-18.4) | 8.0 | 25: **missed by 27%** |
| Real, 8 GB | 8.5, 11.7, 11.4 | 8.7 (6.5-9.8), of 6 GB | 11.3 | 10: met in two runs |

The first run is that of a cold machine. The changes were not timed apart, and the experiment's 18.6 and 21.2 Gb/s were on another machine of that kind.
**What stands in the way of 25 Gb/s:** 8.0 core-s/GB are 25 of the 32 cores, and the tap's first thread still takes 0.28 of the 0.32 core-s/GB that this rate allows, beside its waits for the reads.
The next steps are reading a chunk ahead, which can now pay, and less CPU time in ingress, which has 3.0.

### A distant tap

5.4 Gb/s over 40 ms are 27 MB in flight. An ingress shard with 256 MiB has an input reserve of 61 MB, of which fairness gives one tenant's link 13 MB: 49% of the local rate. Exempting distant links from the rule that a link
holds no more than it leaves would give 20 MB, still under 80%, and would weaken what protects the other taps. So ingress's default is 512 MiB, and the rules and P5 are unchanged. It costs 256 MiB of resident memory per ingress node.

**The target of 80% is still missed.** An earlier single run with 512 MiB carried 4.95 of 5.36 Gb/s. At `8b167e93`, three runs of 8 s carried 3.71, 3.70 and 3.74, against 5.18, 4.26 and 6.00 (all that was offered) without the delay: 72%, 87% and 62%.
So constant a rate is a window of about 18.6 MB. Which window, and why it is smaller than in the earlier run, was not found. Bisecting that, and the exemption above, are the next steps.

### Interfaces

For an interface, one thread captured and wrote the spool at 1.3 core-s/GB. Two now take 0.77 and 0.69 on the same machine.

## Wrong guesses

- The first comparison with one lane differed in one HTTP status: `decode` measures from the stream's first flow. The splitter now tells every lane that time.
- Merged chunks used the log's space for data. With lanes' state above the capacity, the last round could not be written, although it frees that state.
- The backlogs of lanes that are ahead count as blocked after 10 s, which would refuse the one lane that they wait for. A lane without a pending chunk now needs only space.

## A pipeline change within a round

The merge took every new pipeline version for another result, and merged a half-merged round of that lane again. A history check on real processes found
repeated events in three streams after a `pipeline apply` that changed only a label rule. A result's variant now depends on the lane's own stages and settings. If those
change, records that are only in memory are withdrawn, and all lanes replay the round. Pauses did not reproduce this in the simulator; slow ports did, in 4 of 18 variations, and in none afterwards.
