# An edited copy of a sent file gets a false drop, or is withheld

**Found by** a model tester (the false drop), and by trying 13 edits on four orders of packet times.

**Symptom.** A sent file of 200 packets was rewritten under its inode, with one packet changed and the same size.

- With a change after the first 4,096 bytes, the copy is sent, but the run counts one drop and exits 1. The next run exits 0.
- With a change of only the first packet's time, nothing is sent, and each run exits 65 for an older capture's packets. The same happens from the last ordered packet on, if only that one changes in captures that were concatenated out of order.

**Cause** (by reading). The listing compares only the first block, so it takes the change for growth of the sent content, and clears `is_seen`. The full comparison then retires that record,
which seems to have had unread packets. In the second case, a writer that has begun to overwrite the file leaves the same bytes.

**Open.** No fix was attempted. The same count is what reports a ring's unread packets, and almost every change of these rules has caused another bug.
`test_copy_with_a_late_edit_counts_no_drop` and `test_copy_with_an_edited_first_time_is_sent` are expected to fail. Their control is `test_copy_with_an_early_edit_counts_no_drop`.
