# EC32: memory outside the buffer limit

**Found by.** A model's review of the documents.

**Symptom.** P5 covers only the pool. The log index, stream records, tombstones, control messages and socket buffers are outside it.

**The transport's part.**

| Memory | State |
| --- | --- |
| Queued control messages | Were 16 MiB per link, without a sum. Now also 64 MiB per tenant and 256 MiB for all clients of a shard. |
| Channels without a stream | [Bounded](bug-al14-channels-without-stream.md) |
| A reader's notices | [Bounded](bug-al15-repeated-read-requests.md) |
| Unacknowledged control frames (512 KiB per link), TLS and socket buffers | Bounded per connection, and by the [number of connections](bug-al8-idle-connections.md) |

**Why it stays outside the pool.** Control messages free memory, so they must never wait for it (I2). Socket buffers are the
kernel's, and `net.ipv4.tcp_mem` bounds their sum.

**Test.** `TenantLimitsTest.UnreadControlMessagesAreLimitedOverAllLinks`.
