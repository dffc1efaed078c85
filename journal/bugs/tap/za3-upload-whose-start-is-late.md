# ZA3: an upload whose first packet was late was overtaken

**Found by** a model tester, also with 2% packet loss. A remainder of YE2.

**Symptom.** If an upload's first segment was retransmitted, the sender's next files were spooled before it.

**Cause.** A connection without a whole packet was a predecessor only while it had unread bytes.

**Fix.** It is one for the first 2 s after it is accepted. Such connections are never held, so these timeouts do not add up.

**Cost.** An upload starts up to 2 s late after a silent connection from its address. A start that is over 2 s late is still overtaken (YE2's open case).

**Tests.** `test_upload_waits_for_the_start_of_the_previous_one` in tests/system/test_tap_connections.py fails without the fix.
`test_connection_without_a_packet_does_not_block_a_later_upload` checks its limit.
