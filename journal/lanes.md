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

No thread was then above 80% of its time, so the limit is a wait, and was not found. The runs last 4 to 7 s, and include the stream's end, at which one thread
writes every open flow. Longer runs, with a trace of the rounds, are the next step.

For an interface, one thread captured and wrote the spool at 1.3 core-s/GB. Two now take 0.77 and 0.69 on the same machine.

## Wrong guesses

- The first comparison with one lane differed in one HTTP status: `decode` measures from the stream's first flow. The splitter now tells every lane that time.
- Merged chunks used the log's space for data. With lanes' state above the capacity, the last round could not be written, although it frees that state.
- The backlogs of lanes that are ahead count as blocked after 10 s, which would refuse the one lane that they wait for. A lane without a pending chunk now needs only space.

## A pipeline change within a round

The merge took every new pipeline version for another result, and merged a half-merged round of that lane again. A history check on real processes found
repeated events in three streams after a `pipeline apply` that changed only a label rule. A result's variant now depends on the lane's own stages and settings. If those
change, records that are only in memory are withdrawn, and all lanes replay the round. Pauses did not reproduce this in the simulator; slow ports did, in 4 of 18 variations, and in none afterwards.
