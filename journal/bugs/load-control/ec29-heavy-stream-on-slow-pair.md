# A heavy stream falls behind on a slow pair of nodes

**Found by** the simulator: a p99 of 4 s in `simulated/rated_20_machines`, which was not run again. **Open**; no fix was attempted.

A route moves only after its delay has lasted, and a heavy stream builds a backlog meanwhile. A stream of 30 Mb/s whose path between two stages
falls to 10 Mb/s lags by 1.5 s. Its longest stall is 0.4 s, so this misses a latency target and does not break P3.

**Test.** `KnownIssue.HeavyStreamLeavesASlowPairBeforeItLagsBy1Second` is expected to fail.
