# UT7: a file that was overwritten in place repeated or lost packets if its old end was unknown

**Found by** a model tester.

**Symptom.** A ring of one file that wrapped without a pause repeated each cycle, or lost the end of each with exit status 0. A tap that started within a cycle missed the rest of it.

**Cause.** [The old rest](rb10-in-place-ring-within-a-microsecond.md) was recognized only by the end that the ledger has. A later write between the first and the last
4,096 bytes was not noticed. Packets that the old capture got after the last read were excluded with it.

**Fix.**

- A file that is modified without growing is compared whole. That alone ends the silent loss, but repeats the whole file at each write.
- At its first read such a file looks like two captures that were concatenated out of order, and is sent whole. The fingerprint marks its last packet that is not earlier than
  the first. If the file later changes before its end, the earlier packets are excluded, and sending continues from that mark.
- Packets between the times of the previous capture and of the new one are sent as a capture of their own. If the new one has overwritten some, the exit status is 1.

**The model.** Three earlier fixes here each caused the next bug, so tests/tap/in_place_model.cpp came first. It runs the directory input against a seeded writer: pcap and pcapng,
preallocation, truncation, pauses at any byte, changing headers, reordered packets, clock steps, restarts. Seeds 0 to 5,999, with this fix and those of VT5 and VT6:

| Seeds (packets) with | Before | After |
| --- | --- | --- |
| Repeats | 2,744 (418,639) | 456 (57,214) |
| The same, of 2,333 with a monotonic clock and a read at each cycle's end | 489 | 0 |
| Packets that mix two cycles' bytes | 1,597 (5,186) | 1,258 (2,699) |
| Undelivered packets that were whole at some pause | 2,899 (17,226) | 2,456 (9,288) |
| More of those than the drop count, without exit status 1 | 296 (5,593) | 43 (1,129) |
| False drops | 2,694 (6,716) | 1,555 (3,114) |

Not every seed has improved. In 13 the sum of repeated, mixed, undelivered and falsely counted packets has risen: by 1 or 2 in ten, and by up to 151 in three with clock steps. About 400
have an undelivered packet more, mostly a withheld and counted last one where a repeat or a false drop was. In 26 more packets are uncounted. In 18 of those the undelivered
packets are not more, so a false drop had hidden the loss. Nine seeds of both groups were traced:

- A repeat of the whole file had delivered packets by chance: of an unread cycle that lines up, which is in the limits below, or after a [shifted header](ut7b-shifted-pcap-header.md).
- A preallocated cycle that ends within the old last packet now has its own last one withheld and counted, as without preallocation. Sending it had repeated the cycle if the writer continued.
- After an unread cycle whose rest was sent, the exit status was 0, and the withheld packet before it was not counted. The status is now 1 unless the rest starts at the last packet that was read
  (`test_cycle_between_two_runs_is_sent_or_reported`). That gives 15 more seeds status 1, each with an undelivered packet.
- One packet was lost that directly followed the last read, and was earlier than its capture's first.

**Failed attempts.** Only reporting the unread packets raised the undelivered ones from 9,191 to 12,549 in 4,000 seeds. Sending all that follows the last packet that was read sent mixed
packets in 63 more seeds. Reporting earlier packets that directly follow the new ones gave exit status 1 for a second queue.

**Open.**

- After a step back of the clock, the old rest is not earlier. A file that is first read within such a cycle is repeated at each write; before, the writes were lost.
- If the first read finds only packets that are earlier than the new capture's first, the next write changes no last ordered packet, and the file is sent whole again. No fix was attempted.
  `test_ring_that_is_first_read_after_reordered_first_packets` is expected to fail; its control is `test_ring_that_is_first_read_after_ordered_first_packets`.
- A capture whose rest was sent at a first read is repeated in part if the next cycle starts before another read. So is the first one after a ledger of 0.2.0, and a few packets in 2 of 1,200 pcapng rings that neither pause nor truncate.
- A whole cycle between two reads is not counted if its records line up with the next cycle's, and it is under 20 s long or [leaves the previous cycle's last packet](xt1-clock-step-within-an-overwriting-capture.md).

**Cost.** 96 bytes per ledger record, and version 3 of the ledger, which reads versions 1 and 2. A ring that wraps between two reads is read once more per cycle, and so is a file that is touched while it is open.

**Tests.** `InPlaceModel`, `test_ring_that_is_first_read_within_a_cycle`, `test_followed_ring_that_is_first_read_within_a_cycle`, `test_ring_that_wraps_between_two_runs_loses_nothing`,
`test_ring_that_is_first_read_after_a_clock_step_loses_nothing`. `test_ring_that_is_first_read_after_a_clock_step`, the two tests after it, `test_cycle_between_two_runs_whose_records_line_up_is_reported` and `RingAfterAReleasedLedgerRepeatsNothing` are expected to fail.
