# Sharing the sink's space

Three faults had one cause, a single limit for everything. Results that every consumer had read stayed for 10 minutes and
stopped a default cluster after 59 GB. A tenant without a consumer stopped all others, and its routes were replayed all the
while. Ended streams stayed for a day.

## Read results

| Option | Verdict |
| --- | --- |
| Delete when a write fails | Rejected: the full log may be a backup's, and its bytes may belong to other primaries, which never see the failure. |
| Delete all read results above a threshold | Rejected: quiet partitions would lose results of the last seconds, which `results` is for. |
| Scale the retention by the fullest holder's usage | Chosen: every primary that feeds a full log shortens its retention, oldest first, with no message. |

## Unread results

Fixed quotas were rejected because one tenant could not use the sink. Dynamic thresholds (a user may have a multiple of the
free space) need only local counts. Alone, they let each further stopped tenant take most of what is left, so a tenant
whose results are not being read stops at 80% in any case. The same rule per stream, from 70%, keeps a scan from stopping
its own tenant's other streams.

A waiting route holds a window at every hop, and the transport closed and replayed such routes. A suspended route discards its
input and is reset once when there is space. It stays attached, so ingress keeps hearing why.

Three wrong guesses:

- 80% was taken to leave room in any case. But a failover backfills unread results onto a survivor, up to 113% of its capacity, and
  in 8 of 300 simulated schedules the other tenant then stopped for good. A limit of 55% would cover one failure among three
  evenly loaded nodes, and no skew. Instead, tenants that are being read always see 5% as free, and take it from the reserve.
- New streams were admitted like results. A burst of one-packet streams into 8 MiB logs then deadlocked at 100%: each log
  held the entries of 7,000 to 9,000 open streams, and none had room for the result that would end it. Now a tenant's stream
  entries count as one stream. The same load then kept moving, with 248,000 streams accepted in 30 s.
- A route was suspended early whenever its tenant had nothing unread, as a sign that nobody would free space. That is also
  true in the moment after every commit.

## Ended streams

The sink must remember a stream as long as ingress might replay it, and a timeout cannot know that.

| Option | Verdict |
| --- | --- |
| A shorter lifetime, or eviction under pressure | Rejected: a paused ingress primary would then duplicate results. |
| Ingress sends a message when it has committed the end | Rejected: a failover of either side loses it, and streams of older versions never get it. |
| The sink asks about its idle streams | Chosen. It also removes aborted streams. One epoch per partition then fences all forgotten ones. |

The cost: if an operator accepts a loss in ingress that brings back a finished stream, the sink no longer knows it.

## Measurements

One run each, with the whole cluster on 4 cores of a busy machine. Six streams of four chunks a second ran beside the load.

| Load | Result |
| --- | --- |
| 256 MiB sink logs, default retention, `export` at its default interval; 10 GB of mixed traffic and an 80 MB scan, for 50 s | 1.05 GB of results. In samples every 5 s, the logs were at most 52% full. No suspension; the longest gap between two results of the six streams was 0.27 s. |
| 8 MiB sink logs; one-packet streams faster than the exporter commits, for 30 s | At most 5,613 stored streams per shard. The six streams, of the same tenant, stalled for up to 5.5 s. |

## The index of small results

With the default retention, `eager_overrun` exceeded its memory limit: a sink grew from 110 to 224 MiB, by the index entries of results of 256
bytes that had been read. Retention shrank only from 40% of the log, of which half would be that index. A byte of the index now counts as six for the
retention. The memory beyond the buffer limit fell from 168 to 69 MB, against a limit of 134 (one run each). The log reports no entry count of
another holder, so the sink estimates it from its own mean result size.

## Forgetting ended streams

The manual has the model; these are the rules that keep it safe after a restart, a restore or a recovery.

The entry of a forgotten stream can reappear after a restart, but never follows the fence that has released it. So after each fence, the sink
writes the entries of its open streams without a retained result again.

If a new stream has the name and generation of one that the sink had at its last start from disks, ingress was restored from earlier disks.
Readers then get the notice of a restore before that stream's results.

A recovery of ingress can bring a forgotten stream back. So each partition keeps the ends of its last 64, or fewer in a small log, and an
epoch before which every stream is known to it or has finished. An unknown stream from before that epoch gets no further result.
