# ST1 = OP2: a node accepted another role's log

**Found by** two model testers. After a full stop, one sink started on an ingress node's volume. That log won the
comparison and replaced the intact copies: 264 to 286 of 440 results were gone with exit status 0, or every sink crashed
at each start.

**Cause.** A log named no owner, and copies are ranked by epoch and index, which start at 1 everywhere.

**Fix.** The first record of every segment has a label with cluster, role, node and shard. Any mismatch ends the start
with status 78 before the log changes. One identity file per directory was rejected: it would miss a swapped shard
directory or one foreign segment. The label also has the previous segment's salt, so files of two histories of one node
count as damage.

A log of an earlier release has no label, and an upgrade is a full stop, when volumes get mixed up. Its role is checked
by decoding its entries, and its cluster and name against the map beside it. It gets its identity with its first write
after a controller has listed the node. Writing it at start would have fixed a mistaken name for good. Two such logs of
one role that are swapped keep their new owners; the comparison merges their copies as before.

**Cost.** Segment format 3. Renaming a node, or changing its role, needs an empty directory.

**Tests.** `LogIdentityTest`, and `tests/system/test_log_ownership.py`, which follows the message and reads all results.
