# A ring's overwritten packets are undercounted (partly open)

Collected by a model from the earlier journal and manual. The count was too low, with exit status 0.

**Cause.** Nothing records what a ring writes and overwrites between two reads.

**Fix.** A count that is only a lower bound now gives exit status 1, and a run without `--follow` also counts while its spool
is full. An exact count is impossible: one lap and five laps without a tap leave the same files. A removed newest file gives
only a notice, because a user's cleanup looks the same.

**Cost.** A backlog beyond the spool is read twice.

**Test.** `test_file_removed_while_the_spool_is_full_is_counted_exactly` in tests/system/test_tap_identity.py;
`test_ring_overwritten_without_a_tap_is_counted_exactly` in tests/system/test_known_issues_tap.py (expected to fail).
