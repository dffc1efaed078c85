# The rules of reroutes, checkpoints, log space and quarantine

[The manual](../docs/architecture.md) explains the model. This is each rule of 0.4.0, with its threshold and the reason for it.
[Routes](routes.md), [checkpoints](checkpoints.md), [log space](ingress-log-space.md) and [stage calls](stage-call-supervision.md) have the options and measurements.

## Reroutes

| Signal | Action | Reason |
| --- | --- | --- |
| A hop loses the next, or finds it far too slow | Ingress reroutes around that shard. | Stage state can be recomputed. |
| A hop cannot send its snapshot to ingress, or half of it takes over 4 s and far longer than before | Ingress reroutes around that shard. | Only a checkpoint frees the log. |
| The route makes no progress | Ingress reroutes, and avoids the previous hops. | A hop's report may be lost. |
| The sink's path to ingress is down or very slow | The controller moves the primaries of one of the two nodes. | No reroute avoids that pair. |
| A shard is overloaded or draining, or a pipeline version is new | Ingress takes a checkpoint, and then reroutes. | A planned move replays nothing. |

A stream that has all its results is rerouted at its next chunk, or after 2 to 4 s if it still needs a checkpoint.
A bounded number of streams recover at once, the longest stall first.

## Checkpoints

A snapshot over 4 KB stays on its hop until ingress has written the earlier ones.

| A barrier is due | Reason |
| --- | --- |
| When the stream has used its part of the **replay budget**, and has had 10 times its checkpoint's size as input | A shard's streams together have about 1.3 s of its input to replay. At 70% load, the spare capacity replays a third of that in 1 s. Fast streams and those with small state get the shorter intervals, which costs least. |
| After 1 MiB or 1.5 s of input, if that is 100 times the checkpoint's size | It takes hardly any bandwidth. |
| After 0.3 to 2.5 s of one stage's time | It bounds one stream's replay, whatever the size of its state. |
| After 30 s, or when the log needs the space | Only a checkpoint releases chunks. |

## Replay with other code

After an upgrade, or a `pipeline apply` that repairs a failing stream, other code replays chunks that have results. It can
write an event in another chunk, so the sink compares the replay with the stored results, by each event's type, flow, subject and
position. It keeps the results of an earlier release's open streams until a checkpoint has the comparison, which includes the
[pieces](../docs/sink.md#large-results) of an unfinished result. A full log keeps them for only a minute if the stream gets no route while others do.

| The comparison finds | The stream's next results |
| --- | --- |
| An event only in the replay | Start with it. |
| An event only in a stored result | Leave it out when it comes. |
| `flow` events that divide a connection's packets differently | Have only the packets that no stored one has counted, under a `flow_id` that has not ended. |
| Other sums of `chunk.packet_count` or `undecoded_packet_count` | Have the difference in their `chunk` events, as far as those stay at least 0. |
| A flow with another `flow_id` | Keep the stored one. Another flow that would repeat it has bit 50 inverted. |
| That a stored result was deleted | Start with an `error` event, because events can be repeated or missing. An upgrade is [refused](../docs/operations.md#a-refused-upgrade) before that. |

## Ingress log space

Whatever ingress accepts must be able to finish, so it refuses input before space runs out.

| Busy reply to | When |
| --- | --- |
| A new stream | The log is nearly full and its tenant has a backlog, or a stage has reached `worker.state_limit_bytes`. |
| One stream | Its backlog is large compared with the free space, its route is failing, or a stage has shed its state. |
| One tenant | It has a backlog and retains far more than is free, or the sink has no [space](../docs/sink.md#space) for it. |
| Each tenant with more than a small backlog | The backlogs and blocked bytes of all tenants take two thirds of a holder's capacity. |
| A tenant's blocked streams | It blocks more than remains of those two thirds. If none remains and the log is 90% full, its other streams are refused too. |
| Streams with large state, except one at a time | The log is mostly full. Only more input ends a stream and frees its checkpoint, so they would otherwise wait for each other. |

Above 83% of the capacity, that stream grows only while no larger one has grown on one of its holders in the last 2 s. It stops at 120%, or at 126% if it retains over an eighth. `eagerpipe status` names the tenants whose state fills the log.
Each stream may still have one chunk in flight: up to 126% if its tenant has grown by under 1/32 of the capacity since the log had space, and had under a third of it then, and up to 123% if the chunk is
empty, which lets flows time out.

Within a tenant, freed space goes first to the streams that have waited longest, and no backlog takes the state reserve from them.

**Blocked** bytes wait for a consumer, a tap or an operator: quarantined chunks, chunks that are unfinished after 2 s, and what a
stream retains while its sink is full, its route or snapshot fails, or it has stalled for 10 s. `eagerpipe status` names each tenant at its limit.
While blocked bytes take a third of the capacity, a chunk without progress for 10 s is abandoned, and its tap sends it again. Then,
and while the log is 90% full, a stream without a result gets busy replies until the sink has taken its route.

A stream's state must stay below a quarter of a shard's [log capacity](../docs/replication.md#space). A finished stream leaves a
**tombstone** for at least `ingress.tombstone_lifetime_s`, whatever the wall clock does.

| Tombstones take | Effect |
| --- | --- |
| A third of the capacity | The oldest shrink to about 72 bytes. A rerun still finds them, but `stream list` does not. |
| 36% in that form | `status` reports a problem. |
| 45% | New streams of the tenants that have most get busy replies, until `log.limit_bytes` is raised or some expire. `send` of a file exits 65. |
| 50% | The same holds for all tenants. |

No generation of a name is used twice. After its tombstones have expired, the name continues above their generations, and so
can other new names of its tenant. After the Nth recovery of an ingress partition, new generations start at N times 1,000,000.

## Poison chunks

Replaying a chunk that crashes or hangs a stage would end every node of that stage. So a node reports its
[failing call](../docs/writing-a-stage.md#slow-and-failing-calls) to ingress before it exits, and that stream then runs in a child process.
In case there is no report, so do about 32 streams per shard of the stage that had a chunk in flight when a plugin's node was lost,
and any stream that loses two hops of one stage without a result between them. Such a stream's chunks leave ingress once they are accepted.

If the chunk fails in the child once the sink has confirmed that it is next, ingress logs a **quarantine**: the result has an
`error` event, and the stream continues without the chunk's packets. `reassembly` still takes its file headers and times,
unless it has a header and a plugin before it has changed the stream's size. If a stage
fails on that too, as on the end of one flow, the chunk **bypasses** that stage and the later ones, and the flows that end in it
are lost. A stage that is bypassed twice in a row continues without its state. The raw chunk takes log space
until `quarantine delete`. A shard quarantines about one chunk of each tenant per second at most.
