# YC2: a leader whose map writes failed elected itself forever

**Found by** a model tester.

**Symptom.** The leader's small etcd requests passed and its large ones did not, as with a wrong MTU. A killed holder was not replaced while that lasted.
The leader began a new term every 0.75 s, and no standby led.

**Cause.** A failed write ends the term, but the controller keeps its lease and the leader key, so it wins the next campaign. Standbys preempted only a silent leader.

**Fix.** A standby already reads the leader key ten times a second. When its revision changes under the same lease, the standby reads the revision of the map's snapshot, which
every term writes first. After two consecutive terms without one, it takes the lead. That took 2.6 s from the holder's failure.

**Rejected, by reading the code.** The leader could revoke its lease and pause. That delays a single controller. It is also worse if etcd commits in 0.7 to 2 s: writes then time out but
take effect, and campaigns succeed, while no new lease is granted in time. With the fix, a single controller runs as before, a write that takes effect counts, and a full or stopped etcd begins no term.

**Cost.** If the writes of all controllers fail, the lead passes on after every second or third term. It stays with the first whose write succeeds.

**Not examined.** The tester saw one stall with the same packet filter on the etcd member that leads Raft.

**Tests.** `test_leader_that_cannot_write_the_map_is_replaced` failed without the fix. `test_map_is_written_once_the_fault_of_all_controllers_ends` passes with and without it.
In one run with the answers to all large writes delayed by 1 s, no standby campaigned.
