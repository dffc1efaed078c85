# YC1: a Python tap stayed on a replaced primary that replied busy

**Found by** a model tester.

**Symptom.** An ingress primary was cut off from the other nodes, but not from its clients, and was replaced. `send_chunk` blocked until the network was repaired,
without an error. The old primary refused the chunk because it could not compare the stream's position with a sink's after a restart, or because its log was full.

**Cause.** The Python client fetched the map only after a silence or a link error, and busy replies restart its timeout. It is [HI3](hi3-cl10-python-follower-stays.md) for taps.
The C++ client follows the map on its own link, and was not affected.

**Fix.** Once a call has lasted 2 s, each busy reply compares the primary with the known map, and starts a request if the last one of that `Cluster` is 2 s old.
The interval grows with the durations of the last handshake and transfer, because [map requests have filled slow links](python-map-requests.md). The busy node is the last source.
docs/protocol.md now asks this of every client.

**Not tried.** Ingress could close its taps' sessions while it reaches neither a leader nor the follower. That would also repair installed clients, but it changes the
server's behaviour in every outage of the controllers. `check_primary` of the silent case was not reused: it asks every 0.5 s for each tap, and busy replies can last for hours.

**Cost.** While a process's taps get busy replies, it makes one handshake and map request per 2 s. An unchanged map is not transferred.

**Tests.** `test_tap_leaves_a_replaced_primary_that_replies_busy` failed for Python, and passed for `send` and the C++ library.
`test_busy_python_taps_share_one_map_request_in_two_seconds` bounds the requests.
