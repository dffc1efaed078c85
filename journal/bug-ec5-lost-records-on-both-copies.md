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

A range of indexes per partition in the next segment was rejected: compaction mixes old entries into every segment, so the two copies' ranges
would overlap. Repeating each summary, partition record and drop record in another segment has the same flaw as long as a gap is one range, so gaps would have to
become sets in the log, the manifests and the reports. It would also double the partition records, which [already fill](bug-rd8-endless-compaction.md) the smallest logs. So a fix is possible, but was not
built: it changes what every start and restore trusts, for two simultaneous faults after which `cluster recover` loses nothing.

**Cost.** 22 bytes per entry, within its charge, and 20 per batch; segment format 3.

**Tests.** `CopySafetyTest.CopiesThatHaveLostDifferentRecordsMakeOneCompleteCopy`,
`.LastRecordThatBothCopiesHaveLostIsALoss`, `LogStoreTest.DamagedEntryRecordCostsOnlyThatEntry`.
