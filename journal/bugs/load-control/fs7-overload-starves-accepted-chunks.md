# FS7, admission's part: an overload starves accepted chunks

**Found by.** A model tester.

**Symptom.** At twice the decode capacity, accepted chunks of 875 kB waited 30 to 36 s.

**Cause,** besides partition moves. A surge's prompt chunks were live traffic at the stages, so
its late ones got 5%, and their routes timed out. A rerouted stream's backlog was subtracted from the signal, and its chunks were never
surplus. So the limit ended while the backlog grew to 80 MB.

**Fix.** A rerouted stream's backlog counts during such an overload, or once the total has grown for 8 s. New streams are excess
traffic at the stages as soon as a stage's demand exceeds its capacity or the backlog exceeds its target. The controller learns of
that demand too: 24 partition moves during the replays of a stage failure had stalled a stream for 6.1 s.

| Variant, simulated with partition moves suspended | Seeds within 10 s |
| --- | --- |
| Only counting the rerouted backlog | 0 of 6 |
| And a stream's next chunk is live (dropped: it delays the other tenant) | 3 of 6 |
| Instead, new streams yield while their own shard limits | 7 of 9 |
| **Chosen:** they yield before that | 12 of 12 |

**Test.** `OverloadTest.SurgeOfLargeChunksBeyondStageCpuStarvesNoStream`.
