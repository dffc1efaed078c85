# PO1: after a return to later disks, `export` skipped their unread results

**Found by.** A model tester.

**Symptom.** Monday's backup was restored by mistake, the exporter ran, and then Tuesday's was restored. 70 to 100 of Tuesday's 100
unread results were never exported, and their deletion was permitted. Continuing with the other of two cluster maps did the same.

**Cause.** Indexes are unique across restores, but a cursor does not cover every lower index: the restored run had moved it past
indexes that only Tuesday's disks had.

**Fix.** A reader records the ranges of indexes that it has seen skipped. If its cursor is not from the partition's disks, the sink
sends the retained results from the start, and the reader takes those in such a range. The sink does not store that cursor, which
would release them. A stream's position is a range of sequences too, because a reported loss can be undone in the same way.

**Rejected.** Keeping the cursor at a notice: any new result on the wrong disks moves it as well. Starting at the consumer's committed
cursor: after an ordinary restore that is behind the destination, and repeats results. Sending the ranges with each request: they
would multiply its size for every reader, although only a restore needs them.

**Cost.** After a restore or a recovery, such a reader receives a partition's retained results once more. 16 bytes per range.

**Limit.** A reader keeps [64 ranges](few-skipped-ranges.md) per partition. Beyond that, there is only the notice.

**Tests.** `test_return_to_later_disks_delivers_their_unread_results`, `ReturnToLaterDisksDeliversTheirUnreadResults`, `RestoreProperty`.
