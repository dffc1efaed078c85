# Admission and overload

## Problem

When capacity is short, new streams must get busy replies and established ones must not, while failures and bursts must
be absorbed by the log. Ingress shards decide alone, from the load that the stages report hop by hop.

## Attempts on `overload.json`

| Version | Established small chunks refused | Elephant chunks refused | Elephant p99 after the surge |
| --- | --- | --- | --- |
| Load = compute share + a penalty for the wait for a turn; established streams refused when the log is 75% full | 4.4% | 17% | 2,730 ms |
| A penalty for a run queue that never empties; refused streams' backlog in the recovery class | 0 | 0.5% | under 100 ms |

The first signal never passed 0.9. Turns are fair, so when a few heavy streams hold the backlog, each waits only briefly for
its turn. The overload went unnoticed until the log was full, and then everyone was refused.

The last 0.5% was attributed to a partition move: it restarted a stream's rate meters but not its age, so an old elephant
looked like one far above its established rate.

It returned as 8% when checkpoints began to carry the stream's rate and light partitions began to move: the new primary
started the recent meter at that rate and the established one at zero. Both now start there.

In `tenant_surge.json`, the second tenant at first got half of the capacity on top of the established streams, whose
elephants then waited 8 s and had 0.17% of their chunks refused. Tenants now share only what established streams leave, and
the scenario passes.

## Collapse at ingress

With ingress itself saturated, throughput fell to a third of its peak and stayed there. Waiting chunks filled the input
reserve, so the replication links, which drain them, got only small grants and small stream windows.

| Attempt | Result |
| --- | --- |
| Busy when the log is not writable and the reserve is full | Worse: each refused chunk was sent again, 1.2 GB received for 174 MB accepted. Now only if that partition's backup has stalled. |
| No credit for a tap link with a queue once an eighth of the reserve is used | Windows that were already granted still filled 46 of 72 MB. It also blocked a link's healthy streams behind one stalled stream. |
| Tap links together get a quarter of the reserve, and each keeps a floor | Buffers stayed at 23 MB. Kept. |
| Retrying every waiting session whenever the log became writable | A fifth of ingress time in the profile. A retry now stops after 16 futile sessions. |

The limits on tap links were later replaced by a separate input reserve for replication links; see
[the data path](data-path-cost.md).

## Saturated ingress

When ingress CPU was the bottleneck, taps were slowed by credit and got no busy reply. The backlog is then at the taps, so the
signal is local: the loop is over 90% busy, and frames wait 20 ms in their sockets or fill a quarter of the input reserve.
Utilization alone is no signal, because a loop without idle time can keep up with larger batches. After 1 s the shard refuses
new streams, and after 4 s established ones too. Three ingress nodes that were offered 13 Gb/s delivered 6.4 to 6.8 and refused
34% of the chunks (one run).

## Still open

Service is fair per stream, so in such an overload the admitted elephants get little: 0.3 of 3.9 Gb/s in that run, with a stall
of 10.6 s. A saturated sink causes busy replies only through the backlog in the ingress log.
