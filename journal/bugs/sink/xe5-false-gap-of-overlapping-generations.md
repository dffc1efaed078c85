# XE5: `results --stream --follow` reported a false gap while generations overlapped (partly open)

**Found by** a model tester, as a regression of the fixes of [XE1](xe1-gap-within-the-first-result.md) and [XE2](xe2-deleted-generation-before-a-retained-one.md).

**Symptom.** A small first chunk of generation 5 overtook a large last chunk of generation 4. After a restart of the cluster, the reader exited 11 at generation 5's next result, although
it had printed everything. Beside it, a reader with the fix printed that result.

**Cause.** After a deletion notice, only the next result was checked, and against the previous one of any generation. So a result of another generation was a false gap, or hid a real one.

**Fix.** The detector has a position per open generation, and checks the next result of each, and the first result of each new one. A notice of a recovery ends these checks
once a result has followed the deletion, because a generation can then continue anywhere. The Python library has no such detector: it passes each notice to its caller.

**Open.** A notice has the position of one generation, the latest whose results are all deleted. That leaves two cases in which a gap and no gap give the same messages.

| The reader has an open generation, and the notice names | No gap | Gap | The reader |
| --- | --- | --- | --- |
| An earlier one or none, and a new generation's first result follows | The open one has a retained result further on | The sink has deleted its end and forgotten it | Exits 11, because the gap needs no overlap |
| A later one | The open one has no new result yet | Its end is deleted | Continues, unless the open one continues with a jump or a later notice shows the gap |

In the second case the earlier code exited 11, gap or not, if the generation changed at the notice, and otherwise continued. So some of those gaps were reported by chance, and now are not.
A generation that is deleted whole behind a later one's first result was and is unnoticed too.

**Not tried.** A notice with the position of every generation decides both cases, but changes the protocol. For the first case, the reader could request the partition again and decide
when it has caught up; the sink also counts uncommitted results as retained, so a smaller window would remain.

**Cost.** None.

**Tests.** Six of `OverlappingGenerations` fail without the fix. `OverlappingGenerationsKnownIssue` has the two open cases.
