# ZV2: a distant Python tap sometimes takes 15 s to leave a failed node (open)

**Found by** a model tester, with TLS, a round trip of 600 ms, and SIGSTOP of the ingress primary.

**Symptom.** 14.9 s without a result in 2 of 30 faults, both on busy cores. The others took 6.6 to 8.9 s. In those two, `send` and the C++ `Tap` took under 4.5 s.

**Cause.** Not confirmed, because no traced run showed it. The usual 8.7 s are 2 s of silence, 1.8 s for a new map link, 1.3 s for the map, 1.8 s for the new primary's link,
1.2 s to open the stream and 0.6 s for the chunk. So one repeated map request exceeds 10 s. The C++ clients keep a map link open.

**Not tried.** No fix was attempted. A lasting map link for Python would save its handshake, and needs a thread that reads it.

**Test.** `test_distant_tap_leaves_a_silent_primary_within_the_stall_limit` passes with a round trip of 20 ms. It exceeded the limit in both runs with 1 s, and in neither with 600 ms.
It runs in real time, so those two cases are expected failures that may pass.
