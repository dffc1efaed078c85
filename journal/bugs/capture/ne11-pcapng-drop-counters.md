# Concurrent pcapng inputs gave wrong drop counts

**Found by** a model tester: two connections that each declared 100 drops gave 1,100, or 100 with equal headers.

**Cause.** The counters are cumulative. A repeated header reset them, and equal headers shared them.

**Fix.** The counters are part of what the tap compares and repeats when it changes between captures. It writes them as a
statistics block with a local option, which other readers of pcapng ignore.

**Rejected.** Rewriting the input's own blocks, which would change the checksums by which a rerun is recognized.

**The rest.** A generation that continued a capture began with its headers only, so its first statistics block counted from the
capture's start: eight reruns of a growing file with 80 drops gave 360. The counters are now part of every preamble. A generation's checksum
excludes its preamble, but its length does not, so a comparison tries both lengths; 0.2.0 sent no counters. The Python client
encodes the same blocks, because `send` and it must recognize each other's generations.

**Cost.** 48 bytes per interface with drops, for each generation, change of capture and spooled read.

**Tests.** `test_drop_counters_of_concurrent_connections_count_once`, tests/system/test_tap_drop_counters.py.
