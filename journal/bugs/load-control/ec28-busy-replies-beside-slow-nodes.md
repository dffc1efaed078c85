# Slow nodes cause busy replies although capacity suffices

**Found by** the simulator. **Open**; no fix was attempted.

`stragglers` at `--byte-scale 0.05` and seed 21 refuses 0.25% of its chunks (limit 0.1%), all within 7 s of the first fault. It also misses its limits on
latency and moves. The longest stall is 8.0 s, and nothing is lost. The probable cause is that admission takes the queues at the slow nodes for
a shortage before balancing has moved their streams. In the test, the controller needs 6 s to impair the slowest ingress node, in four steps of its weight.
Which rule refuses the chunks meanwhile was not traced.

**Test.** `KnownIssue.SlowNodesCauseNoBusyReplyWhileCapacitySuffices` is expected to fail: two slow nodes per role cause about 200 busy replies
at two thirds of the remaining capacity.
