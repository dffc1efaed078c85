# A standby that heard no node took the lead and kept it

**Found by** a model tester: 30 s after a standby lost its data port, it deposed the healthy leader. A crashed ingress node was
then not replaced.

**Cause.** After 30 s a controller believes the silence of most nodes, and so took the leader for failed. Nothing made it resign
while it waited for holders.

**Fix.** A controller that hears no other controller and not most nodes preempts nobody. If it gets a free lease, it resigns for 3
of every 30 s, which still lets it serve `cluster recover`. `status` names a standby that misses nodes.

**Cost.** If the leader, the third controller and most nodes fail together, the standby waits 2 s for the lease.

**Tests.** `StandbyPartitionTest`.
