# EC32: memory outside the buffer limit (partly open)

**Found by.** A model's review of the documents.

**Symptom.** P5 covers only the pool. The log index, stream records, tombstones, control messages and socket buffers are outside it.

**The transport's part.**

| Memory | State |
| --- | --- |
| Queued control messages | Were 16 MiB per link, without a sum. Now also 64 MiB per tenant and 256 MiB for all clients of a shard. |
| Channels without a stream | [Bounded](../ingress/al14-channels-without-stream.md) |
| A reader's notices | [Bounded](../sink/al15-repeated-read-requests.md) |
| Unacknowledged control frames (512 KiB per link), TLS and socket buffers | Bounded per connection, and by the [number of connections](../operations/al8-idle-connections.md) |

**What remains.** No setting limits a node's whole memory, and nothing was tried for the other parts. P5 says that they are outside the pool.

| Memory | Its only bound |
| --- | --- |
| The log's index, about 250 bytes per live entry | Each entry is charged 256 bytes of log space, so `log.limit_bytes` bounds it, but only at about that size. The sink also shortens the retention of very small results. |
| Open streams | The log space of their entries. Their memory is not counted. |
| Tombstones | New streams are refused at half of the log's capacity. |
| Stage state | `worker.state_limit_bytes`, which it [can exceed](state-limit-overshoot.md). |
| Socket buffers | The kernel's `net.ipv4.tcp_mem`. |

**Why it is not fixed.** Control messages free memory, so they must never wait for the pool (I2). Neither can the index and the stream records: a restart or a failover must load all that the log has accepted.
They could have a budget of their own, at which admission refuses new chunks and streams. That is possible without a change of format, but is a new limit in load control, and was not built.

**Test.** `TenantLimitsTest.UnreadControlMessagesAreLimitedOverAllLinks`. It covers only the control messages.
