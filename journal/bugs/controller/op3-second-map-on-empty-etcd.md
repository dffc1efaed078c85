# A map made on an empty etcd replaced the real one

**Found by** a model tester. The controllers and etcd were replaced during a full stop, and two new sinks started first. After one
change of the leader, the old nodes accepted the new map and deleted all results and the consumer.

**Cause.** A leader with an empty etcd cannot tell a new cluster from one whose nodes have not started. Maps were compared by
version only, and the second term of the new map took its versions from the clock.

**Fix.** A first map gets a random `lineage`; maps of earlier releases have lineage 0, which no new map gets. A map `has_data`
once a request has edited it or a log has had an entry. Versions are compared only within a lineage.

- A map with data replaces a lineage without data. The nodes of that one delete their map and their log, which has no entries, and
  restart within the process.
- If both have data, neither changes. The leader refuses the other nodes, `status` names them and the steps to continue with
  either map, and with two such holders it takes no request.
- A node with log entries but no map joins only a map with data. A C++ client keeps a lineage that has data.

**Not chosen.** Ordering lineages by their creation time would let a wrong clock delete the real map. Keeping the empty logs of
the discarded map would keep its epochs, which can outrank a real copy, and would hide that a disk was wiped.

**Cost.** 18 bytes per map update, and one more map version when the first entry appears. Two maps with data cannot be merged: the
operator exports one, and continues with the other. The Python client and older clients still compare only versions.

**Tests.** `MapHistoryTest.NewMapWithHoldersAndAHigherVersionYieldsToTheMapWithData`, `.OfTwoMapsWithData...`;
`tests/system/test_map_recovery.py` follows the refusal and reads the results of both maps.
