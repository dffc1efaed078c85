# Concurrent pcapng inputs gave wrong drop counts

**Found by** a model tester: two connections that each declared 100 drops gave 1,100, or 100 with equal headers.

**Cause.** The counters are cumulative. A repeated header reset them, and equal headers shared them.

**Fix.** The counters are part of what the tap compares and repeats when it changes between captures. It writes them as a
statistics block with a local option, which other readers of pcapng ignore.

**Rejected.** Rewriting the input's own blocks, which would change the checksums by which a rerun is recognized.

**Limit.** For the same reason a new generation's header is unchanged, so its first statistics block counts from the
capture's start.

**Cost.** 48 bytes per change of capture and interface with drops.

**Test.** `test_drop_counters_of_concurrent_connections_count_once`.
