# `cluster recover` exited 0 without recovering a partition

**Found by** a model tester. After a loss of etcd and of two sinks, it restored the map and left 52 of 64 partitions unavailable.
The test for the fix showed a second way: for 30 s after most nodes of a role go silent, they are listed as up, so it found
nothing to do.

**Cause.** The request did one of two steps, and the command never checked the outcome.

**Fix.** The request also marks silent nodes as down, and answers `is_complete`. If that is false, the command lets the holders
compare their copies, and sends it once more. It exits 11 if any partition is still not active.

**Not chosen.** Repeating the request until all partitions are active would accept losses that happen while the command waits.

**Cost.** At least 2 s more in those cases.

**Tests.** `test_one_recover_restores_the_map_and_the_partitions`.
