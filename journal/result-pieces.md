# Results in pieces

A result was one log entry. A SYN scan's result has 12 times its input's size, and a stream's last chunk ends every flow, so
a legal chunk could have a result larger than the sink's log. The sink then abandoned it after a timeout and ingress replayed
it, without end: 705 MB of result against 644 MB of capacity, with `send` exiting 0.

| Option | Verdict |
| --- | --- |
| Cap a chunk's output, with an anomaly event | Rejected: it drops the flows of exactly the traffic that analysts want, and makes results depend on chunk size. |
| Cut every result at a fixed size | Rejected: clients of 0.1.0 would see repeated sequences for results that they used to get whole. |
| Store pieces, and join them in the sink for old clients | Rejected: the header needs the total size, and a cursor between two pieces would let the first be deleted. Built later, and reverted (journal/bugs/upgrade/op17-pieces-for-old-clients.md). |
| Cut at an eighth of the capacity, and otherwise only when space is short | Chosen. The default chunk of a scan (47 MB) stays whole in a default log. An ordinary result's entry has the same 21 bytes of metadata as before. |

Cuts depend on timing, so a replay skips by byte count, not by piece count. The count is valid only for the same pipeline
version and quarantine flag, which each piece stores. Committed pieces cannot be withdrawn, so another variant follows them whole.
Ingress avoids the version case by not changing versions at a result that has pieces.

A piece commits only after its chunk's accept mark. While a slow tap still sends the chunk, one piece waits and the route
stops; otherwise that chunk could fill the log with bytes that no consumer may read.

## Long lines

A stage may write one line of any size, as the synthetic stage does. Such a line is cut, and the clients join it. That
loses the line if the consumer restarts in between, so it is the last resort.

The first rule cut a long line as soon as it found no space. With eight lines of 30% of the log each, it cut three times,
although each fits alone: committed results that were about to be deleted looked like lasting use. Now the route waits, and
the decision is made when the wait times out. If the line would fit without its tenant's other results, the route is suspended
instead (sink-space.md). The timeouts differ per route, so the line with the longest grows into the space of the others. That replaces
the partial-result timeout.

With 30 lines of 8 MB and 40 MB of capacity, the simulator first took 49 s to deliver them all: a suspended route resumed
at once and took the space that it had freed. It now waits while its tenant has large unfinished pieces, which takes about 13 s. Two
lines were then still cut, because a primary cannot see that a backup's space is held by other primaries' unfinished pieces. So a
line is cut only after three attempts.

## Cursors after a recovery

| Option | Verdict |
| --- | --- |
| A history number in each cursor | Rejected: clients of 0.1.0 cannot send it, and resuming needs the index at which each pair of histories diverged. |
| Continue at index `history << 40` | Chosen: every stored cursor stays right unchanged. The jump also marks the recovery for readers, with no entry. |

A deletion is reported as an item at the index of the last deleted result, in order with the results. A notice at the start
of reading would have let an all-tenant reader's cursor pass other tenants' retained results.
