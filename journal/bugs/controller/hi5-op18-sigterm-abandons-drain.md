# SIGTERM abandoned the drain when a peer paused or crashed

**Found by** two model testers. The node exited 0 with most of its partitions, in one case with their only copy.

**Cause.** One poll without a leader, or with too few peers up, was taken for a stop of the whole cluster. A blocked stage call
also ended the drain, through an exception.

**Fix.** A stop is now told from a failure. A peer that was stopped is draining in the map, or went down while draining; a
controller announces its stop on its links. Through any other condition the drain continues until `node.drain_timeout_s`, and the
node exits 1 if it then holds partitions. Even without replacements, it stays while it is the only source of a backfill.

**Not chosen.** Giving up once the condition has lasted some seconds only moves the failure to a longer pause.

**Cost.** A controller takes 0.4 s to stop. If a cluster's controllers or etcd were killed first, SIGTERM waits for the timeout;
SIGINT does not.

**Tests.** `tests/system/test_node_stop.py`.
