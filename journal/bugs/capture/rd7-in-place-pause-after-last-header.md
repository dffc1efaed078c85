# RD7: an in-place writer with packets of one size repeated its file

**Found by** a model tester, as a rest of RB4.

**Symptom.** 200 packets gave 300 events, with exit status 0.

**Cause.** The new last header and the old payload form a whole record, which was sent. Its completion then looked like another overwrite.

**Fix.** No later byte can prove that the last packet is written, so it is compared with the old one. If all of its data is the old packet's, it
waits like an incomplete one. A capture that repeats the old traffic at another time must not lose its last packet, so this does not apply if the
preceding packet's end is unchanged too. If only its end is the old one's, it is sent, and the ledger keeps the fingerprint before it. A later change
then sends the corrected packet, and no earlier one.

**Open, and no fix exists.** In that last case a packet with old bytes may have been sent. A file with a pause in its last packet has the same bytes, size
and inode as a finished file whose last packet ends like the old one. The finished one must be sent whole
(`test_truncated_file_with_an_equal_end_is_sent_whole`), and equal ends are ordinary: every DNS query for an address has the same last 5 bytes.

**Cost.** A finished file of the old size, whose last packet alone equals the old last one, has that packet reported and counted as dropped.

**Tests.** `test_in_place_writer_pauses_after_the_last_header`, `test_completed_last_packet_repeats_no_earlier_one`,
`test_truncated_file_with_the_same_traffic_is_sent_whole`; `test_in_place_writer_pauses_within_the_last_packet` is expected to fail.
