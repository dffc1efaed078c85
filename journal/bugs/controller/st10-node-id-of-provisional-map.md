# A provisional map gave a node a wrong identifier

**Found by** a model tester. After a loss of etcd, the controller and a wiped sink started 8 s before the others. 42 of 64 sink
partitions then stayed unavailable. A `consumer create` in that interval was lost ([separate
entry](op4-request-on-provisional-map.md)).

**Cause.** The shards keep the `NodeId` of the first map that lists their process. The restored map gave that identifier to
another node. The provisional map had also cleared the marker of the wiped log.

**Fix.** A node never applies a map of another [lineage](op3-second-map-on-empty-etcd.md). It discards its map without data
and starts again as a node with an empty disk. It also restarts if a map of its own lineage lacks its identifier, which an
abandoned branch can cause.

**Cost.** A restart of that node within its process, including the log's preallocation.

**Tests.** `MapHistoryTest.WipedNodeServesUnderItsRealIdentifierAfterANewMapGaveItAnother`,
`test_second_map_without_data_yields_to_the_first`.
