# SC6: readers failed with "consumer does not exist" beside a node that was cut off

**Found by** a model tester: with one seed cut off from the other nodes, 6 of 25 starts of `export` and of `Consumer` failed for a consumer that existed.

**Cause.** Both looked the name up in the first map that any seed sent.

**Fix.** They wait until a source confirms that its map is the leader's. The map client already leaves a source that does not. Without a leader, they use the newest map after 3 s.

**Rejected.** Waiting only after a failed lookup: a consumer that was deleted and created again is found, with its old identifier, which `export` would store.

**Cost.** A start waits for the next confirmation, which comes every 200 ms.

**Test.** `CurrentMapTest`.
