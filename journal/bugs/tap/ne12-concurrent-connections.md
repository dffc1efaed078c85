# Concurrent connections split each other's flows (partly open)

Found by a model tester. Two uploads of different hours gave 8 flows instead of 2.

**Cause.** A stream has one packet time.

**Fix.** A replay waits while an earlier one catches up. A live sender cannot wait without dropping packets, so a replay
beside it still splits flows, with a notice.

**Failed attempt.** Extending that wait to any replay beside a live sender gave 3 flows instead of 2 in the test below.

**Proof that no order of the packets helps.** The replay's flow has begun when the live sender connects. If a live packet is sent before that flow's next
one, the stream has the bytes of a capture in which years pass between the two, and `analyze` must end the flow there. Otherwise the live sender waits for the
replay's next packet, which may never come, and drops its own. Changing the timestamps changes the results. So only a stream or a timeout clock per connection
can fix it. Either is a new interface, of stream names or of chunks and the flow table, and neither was built; a port per sender gives the first today.

**Cost.** The later upload is delayed.

**Test.** `test_concurrent_replays_of_different_times_split_no_flow` in tests/system/test_tap_connections.py;
`test_replay_beside_a_live_connection_splits_no_flow` in tests/system/test_known_issues_tap.py (expected to fail).
