# A ring's overwritten packets are undercounted (partly open)

Collected by a model from the earlier journal and manual. The count was too low, with exit status 0.

**Cause.** Nothing records what a ring writes and overwrites between two reads.

**Fix.** A count that is only a lower bound now gives exit status 1, and a run without `--follow` also counts while its spool
is full. A removed newest file gives
only a notice, because a user's cleanup looks the same.

**Proof that no exact count exists.** Stop the tap at time 0, and start it at time T. In history A the ring writes one lap of 20 packets and then
the last lap; in B it writes a lap of 30 packets and then the same last lap, at the same times. Each lap truncates the same inodes. At T the names,
inodes, sizes, timestamps and bytes of all files are equal, and so are the spool and the cluster, because no process of the product ran. The tap's
output is a function of those, so it reports one number, and A needs 20 while B needs 30. Only the writer could tell: pcap has no packet
counter, and pcapng's optional ones are absent from most files. The tap reports what holds in both: at least one packet, with exit status 1.

**Cost.** A backlog beyond the spool is read twice.

**Test.** `test_file_removed_while_the_spool_is_full_is_counted_exactly` in tests/system/test_tap_identity.py;
`test_ring_overwritten_without_a_tap_is_counted_exactly` in tests/system/test_known_issues_tap.py (expected to fail).
