# Concurrent connections split each other's flows (partly open)

Found by a model tester. Two uploads of different hours gave 8 flows instead of 2.

**Cause.** A stream has one packet time.

**Fix.** A replay waits while an earlier one catches up. A live sender cannot wait without dropping packets, so a replay
beside it still splits flows, with a notice. That needs a stream or a clock per connection.

**Cost.** The later upload is delayed.

**Test.** `test_concurrent_replays_of_different_times_split_no_flow` in tests/system/test_tap_connections.py;
`test_replay_beside_a_live_connection_splits_no_flow` in tests/system/test_known_issues_tap.py (expected to fail).
