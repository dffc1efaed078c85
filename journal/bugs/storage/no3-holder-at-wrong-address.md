# NO3: a holder that had received nothing counted as complete

**Found by** a model tester. A new sink advertised another sink's address, and both real copies were deleted.

**Cause.** A replication link did not name its follower, so the other sink acknowledged in the new one's name.

**Fix.** The link's first message names the follower's shard and incarnation, and any other process closes the link. The
proof before a drop names the incarnation too ([OP1](op1-copy-dropped-on-map.md)).

**Cost.** None.

**Test.** `CopySafetyTest.BackupDoesNotAcknowledgeForAHolderThatAdvertisesItsAddress`.
