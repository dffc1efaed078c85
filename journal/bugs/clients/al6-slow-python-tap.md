# AL6: the Python tap delivers nothing on a 1 Mb/s uplink

**Found by.** A model tester.

**Symptom.** `send_file` of 2 MB raised "no progress for 60 s" with the uplink saturated.

**Cause.** A client with one connection has its pongs behind its data. The node closed the link after 6 s without one, although
data kept arriving. The client's own timeouts also expired during a transfer.

**Fix in the node.** Arriving data suspends that timeout. The node also [reports incomplete frames](al4-slow-link-timeouts.md),
so a client does not take it for silent.

**Test.** `WireTest.ClientWhoseAnswersFollowItsDataKeepsItsLink`.

The Python client reads while it writes, and its timeouts restart whenever a frame arrives or is acknowledged.
Test: `test_chunk_may_take_longer_than_every_timeout`.
