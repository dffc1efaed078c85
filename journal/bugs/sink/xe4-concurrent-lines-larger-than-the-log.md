# XE4: concurrent lines larger than the sink's log stall their streams

**Found by** a model tester. 0.2.0 has it too. It is open. No result is lost or changed.

**Symptom.** A `synthetic` stage wrote lines of 9 MB for eight streams, the sinks had logs of 8 MiB, and `export` ran. 13 of 40 results arrived in
126 s, and two streams had none for 131 s. With logs of 256 MiB all took 5 s. The built-in stages, whose lines are short, did not show it.

**Cause.** The sink [cuts a line only as a last resort](../../result-pieces.md#long-lines): when its piece has half of the log's capacity, or when the part that has arrived
would not fit even alone. Concurrent routes share the space, so most stop below both sizes. Each waits for its timeout, is suspended, drops its
piece and is replayed. The sink never learns the line's length, and the rest of a line that is cut already competes in the same way.
In a simulation of eight streams with three such lines each, 130 suspensions accompanied 107 stored pieces, and the longest stall was 104 s. One stream alone stalled for 1.5 s.

| Tried | Longest stall of 12 streams with one line each, in six simulated seeds |
| --- | --- |
| No change | 30 to 79 s |
| Finishing a piece that continues a cut line as soon as space is short | 19 to 33 s, because each line's first cut waits as before. Not kept. |

Cutting every long line at the first shortage was rejected earlier: a library reader that restarts within a cut line loses it. A fix probably has to
measure the line while the suspended route discards it, or let one long line at a time use a holder's space, across primaries.

**Test.** `KnownIssue.ConcurrentLinesLargerThanTheSinkLogKeepTheStallLimit` is expected to fail. Its control is one stream.
