# Limits that follow from failure detection

**Found by** a model's review of the limits of P3. **Open**; nothing was changed.

| Limit | Why it stays |
| --- | --- |
| Balancing can move a stream to a node that has just failed silently | Until a message is overdue, such a node looks exactly like a healthy one. Asking it before each move would shorten that time, but it can fail after its answer. Only giving up moves removes the case. |
| A second without CPU counts as a failure | Other nodes cannot tell it from a crash. Any timeout has this limit, and a longer one lengthens every failover. |
| A fault that returns after a passed probe is a new failure | No probe predicts it. The alternative is never to use a node again. The wait doubles with each recurrence. |
| The scan of the logs after a crash of all nodes is not within the 10 s | That is beyond the failure budget, and a copy counts only after it is verified. |

Two related limits could be removed, and were not attempted: the Python client's 3 s to notice a silent primary, and the loop iteration
that loading a partition blocks.

**Tests**, both expected to fail. `LoadKnownIssue.PlannedMoveAvoidsANodeThatHasJustFailedSilently` starts the move with a drain: the stream
stalls for 1.1 s, and for 12 ms without the failure. `LoadKnownIssue.NodeWithoutCpuTimeForTwoSecondsKeepsItsPartition` shows the second
row. The other limits have no test.
