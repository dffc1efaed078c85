# Python's map requests filled a slow link

**Found by** a model's check of the clients on slow links. 200 Python taps on 20 Mb/s with a 600 ms round trip and TLS downloaded 287 MB of maps,
and 64 of them gave up. A reader on 256 kb/s with TLS downloaded 9.5 MB for 1.1 MB of results, in 299 s.

**Cause.** Each connecting tap fetched a whole map every 0.5 s, from another source every 0.25 s, and a reader did while any link was missing.

**Fix.** The callers of one `Cluster` share a request, only its handshakes overlap, and a pause as long as a transfer follows it. The taps now
finish in 99 s with 14 MB, and the reader in 55 s with 1.8 MB.

Of 20 concurrent taps on 256 kb/s with TLS, 14 then finished (none before). TCP's backoff exceeded the fixed silence timeout of 3 s, so that now doubles
with each timeout of a call. All 20 finish, in 74 to 87 s. With a limit of 24 s, the last of 200 taps on 20 Mb/s took 139 s, so it is 12 s. Then one of 400
gave up, because the 60 s counted from its first failure. A link that has transferred a part of the chunk now restarts them, up to 8 times.

Taps in separate processes needed [more](many-taps-on-a-slow-link.md).

**Cost.** A source that answers its handshake and then sends no map costs 3 s instead of 0.25 s.

**Tests.** `test_concurrent_taps_share_their_map_requests`, `test_tap_outlasts_a_silence_that_recurs_on_every_link`,
`test_partial_transfers_are_progress_but_not_without_end`.

**RB8,** found by a model tester: on 200 kb/s behind a tail-drop queue of 4 s, ingress closed each link of a Python tap before its chunk had arrived. Python handed a whole
chunk to TCP, which filled the queue, and a retransmission then took longer than ingress waits. It now has the C++ client's window of 500 ms. The tester's script, which succeeded
in 2 of 8 runs, took 13 s in 4 of 4. `test_tap_bounds_its_unacknowledged_bytes` shows it.

**UL1,** found by a model tester in that window: after the round trip had risen by over 0.5 s, the tap took it for its own queue and fell to 16 KiB per round trip. The base
round trip can now rise, [after a backoff](vt1-python-taps-share-a-queue.md). Waiting for the window to shrink to one frame failed: it settled at two.
`test_send_window_fills_a_link_whose_round_trip_rises` shows it.
