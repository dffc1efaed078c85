# EC5: two copies with damaged records needed a recovery

**Found by** a model that read the documented limits. Their union was complete, but the partition stayed lost until
`cluster recover`.

**Cause.** Nothing said what a damaged record had been, so every copy of the shard got an unbounded gap. The scan also
skipped the intact rest of the batch.

**Fix.** Each batch starts with a summary of the records before it: their positions and, for entries, partition, index
and epoch. Recovery resumes at the next valid record, and gives only the named entries a gap, which the restore fills
from the other copy. A digest of the live entries was rejected: it cannot show that a partition's last entry is missing.

Such a copy now competes in the comparison. A test then lost a partition within the budget, because the other copy's
tail of an earlier epoch did not count as the same history. It does if that copy was synchronized in the epoch of the
gap's end.

**Still open.** If the summary is lost too, as with a whole segment, or a partition or drop record is, the gap is
unbounded as before. If that happens on both holders, no remaining byte shows whether they have lost the same entry.
`cluster recover` merges them without loss: `KnownIssue.CopiesThatLackDifferentSegmentsContinueWithoutARecovery`.

**Failed attempt.** Each segment began with a summary of the previous one: a range of entry indexes and the last partition record per partition, and whether it had a drop record. A
missing segment then gave only those ranges as gaps. The expected failure's copies continued by themselves. Then each holder of one partition lost a random segment, with 40 seeds per row:

| Log | `cluster recover` needed but lost nothing | Continued by itself |
| --- | --- | --- |
| 30 entries of 100 kB, before any compaction | 0 | 34 |
| 400 entries of 100 kB, with releases and some long-lived ones | 13 | 24 |
| 4,000 entries of 8 kB, likewise | 28 | 6 |

Compaction mixes old entries into every segment, so the two ranges overlap, the more surely the more entries a segment has; a default segment has far more than these. It also repeats every partition record, which
[already fill](rd8-endless-compaction.md) the smallest logs, and adds a record type that every start must trust. So it was not kept. An exact fix needs gaps that are sets, in the log, the manifests and the
reports, and a second list of every entry.

**Cost.** 22 bytes per entry, within its charge, and 20 per batch; segment format 3.

**Tests.** `CopySafetyTest.CopiesThatHaveLostDifferentRecordsMakeOneCompleteCopy`,
`.LastRecordThatBothCopiesHaveLostIsALoss`, `LogStoreTest.DamagedEntryRecordCostsOnlyThatEntry`.
