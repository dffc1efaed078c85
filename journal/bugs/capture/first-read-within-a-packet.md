# A ring that is first read within a cycle adds a packet with old bytes, and counts false drops

**Found by** a model tester. **Open**; no fix was tried.

**Symptom.** There are two independent effects.

- If the writer has paused within a packet's data, that packet is sent with old bytes, and again when it is complete. The packets need not have one size.
- If the file exceeds 4,096 bytes, the next run without `--follow` counts one false drop and exits with 1, also after a pause between two packets. If the records do not line up, the old bytes after the new capture count as damage, with one more drop.

**Cause.** At a first read the ledger has nothing of the old capture, so a new record header and old data form a valid packet. The false drop has the symptoms of [an edited copy's](edited-copy-counts-a-drop.md); it was not traced.

**Extent.** Of the in-place model's seeds 0 to 3,999 with a monotonic clock and pauses within records, 260 of 443 that start within a cycle have a packet with old bytes. Of the others, 269 of 499 with one packet size have one,
and 27 of 736 with several sizes. Of all 2,779 with a monotonic clock, 629 have a false drop, wherever the first read is.

**Tests.** `test_ring_that_is_first_read_within_a_packet` and `test_large_ring_that_is_first_read_within_a_cycle_counts_no_drop` are expected to fail. Their control is `test_small_ring_that_is_first_read_between_two_packets`.
