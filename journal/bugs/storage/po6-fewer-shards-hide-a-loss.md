# PO6: an empty holder with fewer shards hid a loss

**Found by** a model tester. Two sinks started without their volumes, one of them with a lower `node.shard_count`. A stale third copy
became active instead of the partition being lost, and then overwrote the real disks. Up to 20 of 300 results were missing, with status 0.

**Cause.** The controller moved the holder to a shard that still existed, and kept its state as "was complete". With two such holders the
comparison ignores retired ones, so it never saw that the former shard was gone, and counted one erased node instead of two.

**Fix.** A holder that changes its shard is backfilling.

**Cost.** None.

**Test.** `PartitionRepairTest.HolderThatRestartsWithFewerShardsCountsAsErased`.

PO8 has the same cause within the budget: with one such holder, the comparison did not wait for the intact, silent one
(`SilentHolderIsAwaitedBesideOneWithFewerShards`).
