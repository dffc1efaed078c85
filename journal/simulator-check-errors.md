# Three errors of the simulator's checks

Seven of about 165,000 schedules of 0.3.0 failed. In each, the check demanded more than the promise. Each fix makes a check accept
more, so a model that had not written the first two reviewed them against `docs/guarantees.md`. The seeds are those of `ad1fa52a`.

## The failure budget returned too early (seed 103032079)

Bits flip in two payloads and a summary record of sink-1. Reads repair the payloads, and a drain moves the partition away. The
check restored the budget, because it looked only at the newest copies. The drain then made sink-1 a holder again, power failed, and
sink-2 lost its disk. The damaged summary gave sink-1 an unbounded gap, so the partition was declared lost.

The first guess was the schedule's `fail_syncs`, which had hit ingress and was unrelated. Unscrubbed damage counts against the budget,
so these were two failures. The budget now stays used while a start from that disk would find damage. The loss was avoidable all the
same, and each summary now also covers the previous one.

**Review.** The promise counts damage until it is found, and the check until it is gone from the disk, which is later. In 1,500
`survivor_loss` schedules, with 1,929 restorations of the budget, the new condition alone withheld one 38 times. In 30 of these the budget
returned within 4.7 s, and the other 8 had not returned when the schedule ended. So the check injects almost as many faults as before.

## A repeated comparison repeats its `error` event (seed 103006149)

Seeds 9201580, 9201889, 80032563 and 81025062 (with `--busy-shards`) fail alike. Every snapshot of a stream crashes, so it adopts a
new pipeline version without a checkpoint, and the sink compares its replay. At the next crash the sink must compare again, because only a
checkpoint stores that state. By then it has deleted results, so the next result starts with the documented `error` event. The model accepted
that event only in a version's first result.

Skipping the event in any result of such a stream was tried, and rejected because it would accept false events. The model now accepts it by
its message and count, and only after a version change that no checkpoint can follow. P2 states that limit.

**Review.** A snapshot defect applies to every later chunk and version, so the condition is exact. The first version accepted a count
of 0, which the sink never writes; it no longer does. The model cannot see replays or deletions, so for such a stream it would also accept
the event once too often. All other bytes are compared.

## A quarantined chunk matched an attempt that was never stored (seed 9200048580)

Both ingress holders fail just as the tap sends chunk 4, so no disk gets it. After `cluster recover`, the tap sends other bytes as chunk 4,
as the simulator's taps do after every open. Two disks sync them, and the chunk is quarantined.

The history keeps both contents of the stream, because the sink may have results of the lost one. A quarantined chunk's result does not depend
on its bytes, so it matched both, and I10 was checked for each: the lost attempt had 0 copies, and the real one 2. Now a content whose chunk lacks two
copies does not match, and I10 is violated if no other does. With one content, as within the failure budget, the check is unchanged.
