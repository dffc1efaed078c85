# An early `cluster recover` made a backup's map win

**Found by** a model tester. The controllers returned from a backup, and the command ran before any other node. It exited 11 with
"no controller leads", but the old map got a new version. A consumer and 23 of 100 results were lost.

**Cause.** The request ended the wait for the nodes' maps without having seen one. Its reply then waited for a quorum that could
not exist.

**Fix.** It is refused, before any change, until a holder has shown its map, or two nodes of each role that could replace the
holders have connected. Its reply needs only etcd. An edit that gets no answer says that it may have taken effect.

**Cost.** If every holder is gone for good, the new nodes must start before the command.

**Tests.** `MapHistoryTest.RecoveryWithoutAnyHolderDoesNotContinueAnOldStore`,
`.RecoveryContinuesWithNewNodesIfEveryHolderIsGone`.
