# YE2: consecutive uploads of one sensor were interleaved (partly open)

**Found by** a model tester.

**Symptom.** A sensor sent its rotated files to `send --listen --follow`, one connection after the other. Half the payload became gaps, and 168 flows became 185.

**Cause.** `close` returns while the kernel has megabytes of the file, so the connections overlap. The tap read them in turn unless their times differed by 20 s.

**Fix.** Before its first packet is spooled, a connection waits for an earlier one from its IP address whose packets are not later. Any connection waits while
that one has unread bytes. An upload also waits while that one catches up, by the rule of [NE12](ne12-concurrent-connections.md), because the end may still be on the network.
A connection that has sent 16 MiB during such waits was not closed, and is not waited for again. One that has started never waits for this reason.

[ZA1](za1-waits-of-connections-add-up.md) and [ZA3](za3-upload-whose-start-is-late.md) have since changed these rules.

**Rejected, not built.** Waiting only for a connection whose FIN has arrived: the FIN is behind the bytes in the sender's buffer. Merging all connections by packet time:
each would wait for the slowest for as long as they run.

**Cost.** An upload can start late beside an open connection from its address: by 2 s if that is idle, and by about 12 s if it replays the preceding 20 s at twice
their speed. Senders behind one proxy have one address.

**Open.** The uploads are still interleaved if the earlier one's end stalls for 2 s, or if the tap has read all that has arrived and either the link is slower than
twice the capture or the next file's first packet is under 2 s old by the tap's clock. The earlier connection then looks like an idle or live sender's, or the later like a live one's.
Longer waits were not tried, because they delay concurrent senders.

**Tests.** `test_consecutive_uploads_stay_in_order` and `test_upload_waits_for_the_end_of_the_previous_one` in tests/system/test_tap_connections.py fail without the fix.
`test_open_connection_does_not_block_a_later_upload` and `test_concurrent_sender_does_not_wait_for_an_upload` check its limits.
`test_upload_whose_end_stalls_stays_in_order` is expected to fail.
