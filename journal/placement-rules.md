# The rules of moves

The manual explains the models of the [control plane](../docs/control-plane.md) and of [load control](../docs/load-balancing.md). These are the thresholds of 0.4.0.
[Restrained moves](restrained-moves.md) has the options and measurements.

## Faulty and slow holders

| Signal | Action |
| --- | --- |
| A disk error; replication with most peers stalls; no working path to a role | The node is impaired. |
| The path between an ingress node and a sink is down or very slow | The ingress node is impaired, or else the sink, because no route avoids that pair. |
| Two holders cannot connect, or their replication stalls for 3 s | They share no partition until they connect, or for 10 s. |
| A shard is **congested** for 6 s: its writes, heartbeats or nearly all links have a standing delay above 20 ms and three times the role's usual one. A second suffices for long delays or late streams, unless another node has just been found slow. | Unless it only carries more than its share, the node is avoided and sheds a fifth of its load, repeatedly. Above 300 ms it is impaired. |
| Its peers have taken light partitions from it | It is avoided. |

## Partitions

| Signal | Action |
| --- | --- |
| A holder drains or is full, or both are in one zone | The copy moves. |
| A shard stays 7% above its share, or 2% while it is congested | It sheds partitions, heavy ones first. A sink needs ten times the evidence. Beside a partition of over half a share, a primary that is neither congested nor busy keeps half of the usual load, and its backup all of it. Such a partition keeps its backup unless that is busy, has a slow disk or receives three of them. |
| A shard stays 14% below its share, as after a join | It takes partitions from its neighbors. |
| The primary of a lagging heavy stream has tried its standby | The shard with the shortest delay replaces that, ever less often; neighbors without a heavy partition go first. Two holders are exchanged and replaced in turn, from 4 s of lag on. |
| A partition with a standby has 70% of a share, and its shard has no other like it | It does not move for load. |

A new primary makes its streams replay, so moves are restrained. The target must be neither congested nor busier. A role moves a sixth of its load at once and
then 1.9% per second; shards that are congested or far above their share have another third and 3.9%. [Those budgets follow from the replay](sudden-elephants.md#constants-that-follow-from-the-cost-of-a-move). Drains, joins and slow nodes are exempt. In an overload, after a
failure and while the load falls, rates do not show the demand, so little else than congestion counts. Nothing moves for load while streams catch up after a failure, for up to half a minute. From 50 nodes on, moves share map versions, which are 2 s apart at 200 nodes.

## Streams

| Signal | Action |
| --- | --- |
| A shard is above its share, and has a standing delay, a growing backlog, or a heavy stream and full ports | It sheds the excess at once: up to its whole load, or 1,000 streams, every 8 s. |
| A shard stays 8% above its share: for 8 s at a tenth of its load, or 1 s at 30% | The same, with 200 streams every 30 s. This fills a new node. Below 65% of its capacity, it may keep an equal share. |
| One producer's link is far slower than its others | Its heaviest streams move. |
| A heavy stream's backlog in the ingress log does not shrink | It gets another first stage, ever less often. |
