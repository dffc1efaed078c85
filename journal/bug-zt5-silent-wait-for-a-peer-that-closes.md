# ZT5: `send --connect --follow` is silent while its peer closes every connection without a byte

**Found by** a model tester. **Open**; no fix was tried. It is a regression of [the fix for health checks](bug-empty-connection-is-bad-input.md).

**Symptom.** A tunnel or proxy accepts and closes while its sensor is down. The tap reconnects without a message, and exits with 0 at a signal. No packet is lost. Before, it reported each connection as bad input and exited with 65.

**Cause.** `StreamCapture::finish` ignores an empty connection of either direction, and `follow_connections` gives its "waiting:" notice only for one that fails.

**Tests.** `test_peer_that_closes_without_a_byte_is_reported` is expected to fail. Its control is `test_peer_that_closes_within_the_file_header_is_reported`.
