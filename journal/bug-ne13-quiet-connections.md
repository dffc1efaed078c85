# A listener had quiet time only with one connection (partly open)

Found by a model tester. Idle flows were not reported with two quiet connections, or with none.

**Cause.** Each connection had its own quiet time.

**Fix.** The stream advances to the least quiet time of its connections. Without a connection it does not: the tap cannot
tell a sensor that has left from one that uploads a file every few minutes, whose flows that would split.

**Cost.** None.

**Test.** `test_two_quiet_connections_have_quiet_time` in tests/system/test_tap_connections.py;
`test_idle_flow_ends_after_its_sender_disconnects` in tests/system/test_known_issues_tap.py (expected to fail).
