# A listener had quiet time only with one connection

Found by a model tester. Idle flows were not reported with two quiet connections, or with none.

**Cause.** Each connection had its own quiet time.

**Fix.** The stream advances to the least quiet time of its connections. Without a connection, it advances if every sender so far
was live and has closed its connection in order.

**Rejected.** Quiet time after any connection whose last packet was current. A sensor that uploads a file every few minutes ends with
current packets too, and its flows would split. Its first packet precedes its connection, which tells the two apart. A sender whose
connection has failed may return with a backlog, so that ends the quiet time between connections as well.

**Cost.** A live sender that closes in order, and returns after a flow's timeout with that flow's earlier packets, splits it. Until
then its input equals that of a sender that has left, as in [EE25](ee25-stalled-pipe.md).

**Checked later.** `may_get_backlog_` is never cleared, on purpose. A later live sender does not show that the earlier one will stay away, because a
listener cannot tell its senders apart. Flows are then reported when the next sender connects or the tap stops, later but unsplit.

**Tests.** `test_two_quiet_connections_have_quiet_time`, `test_idle_flow_ends_after_its_sender_disconnects` and
`test_sender_that_returns_with_a_backlog_splits_no_flow` in tests/system/test_tap_connections.py.
