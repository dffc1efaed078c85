# Spreading a stream over a stateless stage

**It is not built.** A stream uses one core of each stage, unless its tap splits it into [lanes](lanes.md), which cover only the stages before the merge. The target, that a stream
which needs three cores of a stateless stage keeps up in order and through a failure, is missed and was not measured: such a stream gets a third of its rate. This is a design from reading the code.

## Options

| Option | For | Against |
| --- | --- | --- |
| The previous hop splits, and the next one merges | No further network hop | Ingress and the sink each need both halves too. `RouteOpen::hops`, suspects, resets and a checkpoint's parts all assume one shard per stage. |
| Child processes or threads of the route's shard | The sandbox already has asynchronous calls, and contains a poison chunk | It takes cores that other shards of the machine count on, and none of another machine |
| **Preferred:** the route's shard sends whole chunks to helper shards of its stage, and forwards their outputs in order | The route stays a chain, so ingress, the sink, barriers and I9 to I11 do not change. A lost helper is a `kHopLost`, and the replay covers it. | The shard's ports carry each byte twice, which a costly stage can afford |

A helper runs an ordinary route with an empty restore section, whose next hop is the shard that asked. A route would add helpers at a chunk boundary once its stage time exceeds half a core.

## What stands in the way

- **No stage can declare that it has no state.** An empty snapshot proves nothing about the next chunk. A new virtual method would break the plugins of 0.3.0, so it needs an exported
  symbol like `eagerpipe_payload_need`, a field of the stored pipeline, and a rule in `check_stage`.
- **Parallelism needs whole chunks outside the pool.** A channel's window shrinks to 256 KiB while its consumer is slow, and a chunk has up to several MB. So the second helper would get nothing before the first had
  almost finished, and could not deliver before the first had. Inputs and outputs must be buffered as stage state, with a limit that keeps I1 and I2; one call may write 1 GiB.
- **Load control counts a route's whole rate on its shard.** That shard would look overloaded and shed the stream every two seconds, and admission would see a saturated stage. Each helper must report its part.
  Helpers also need a service of their own, because the quorum of overload notices counts every route link as a producer.
- **Poison chunks in flight at once would end several nodes.** The guarantee that one costs a single node holds only if helpers are on the same node, or run in child processes.
