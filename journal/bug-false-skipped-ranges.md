# A filtered reader displaced its skipped ranges with false ones

**Found by** a model reviewer, in the code of [PO1](bug-po1-return-to-later-disks.md).

**Symptom.** With 3,000,000 other entries between its results, a reader had 8 ranges, none of which was the first start's. A return to later disks would then skip their unread results.

**Cause.** A reader took every distance of over 500,000 indexes for a start from disks. For a reader of one tenant or stream, the others' entries make such distances.

**Fix.** Each result's entry and header have the index of the partition's last start. A range is recorded only if it includes that index, or precedes a recovery's notice.

**Rejected.** The map's start index alone is wrong for a backlog from before the last start. Dropping the smallest range drops a short run that was restored by mistake, which is the
usual case. A log entry per start takes 256 bytes in every partition.

**Cost.** 8 bytes per result, in the log and on the wire.

**Tests.** `OtherEntriesBetweenResultsDisplaceNoSkippedRange`, and its namesake for Python.
