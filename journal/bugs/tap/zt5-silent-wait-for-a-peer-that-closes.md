# ZT5: `send --connect --follow` was silent while its peer closed every connection without a byte

**Found by** a model tester. It was a regression of [the fix for health checks](empty-connection-is-bad-input.md).

**Symptom.** A tunnel or proxy accepts and closes while its sensor is down. The tap reconnects without a message, and exits with 0 at a signal. No packet is lost. Before, it reported each connection as bad input and exited with 65.

**Cause.** `StreamCapture::finish` ignores an empty connection of either direction, and `follow_connections` gives its "waiting:" notice only for one that fails.

**Fix.** An outgoing connection that ends without a byte gives that notice too, once until the problem changes.

**Test.** `test_peer_that_closes_before_the_end_of_the_file_header_is_reported[0]` fails without the fix.
