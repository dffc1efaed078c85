# QE8: a new consumer name skipped the unread results of later disks

**Found by.** A model tester, as a hole in the fix of [PO1](../restore/po1-return-to-later-disks.md).

**Cause.** The successor's first deletion notice moved its cursor past its predecessor's skipped ranges, without recording any.

**Fix.** It adopts the ranges of the furthest predecessor that a deletion passes. Recording the whole deleted range was rejected: an
older backup's deletions within it would look like a loss.

**Test.** `test_successor_gets_the_unread_results_of_later_disks`.
