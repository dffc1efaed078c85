# Quotas and erasure of tenants

A trial by a forensics firm found no way to limit a customer, and removing one meant revoking each remembered credential and closing each stream, while nothing
deleted its results. [The manual](../docs/operations.md#tenants) describes the result.

## A rate for the whole cluster

A tenant's streams hash to any shards, and one of them may carry nearly all of its traffic.

| Option | Verdict |
| --- | --- |
| An equal share per shard, or per stream | One stream among 140 shards gets under 1% of the quota |
| Shares in the cluster map | A map version per change of demand, which every node applies |
| The leader hands out bytes | Exact, but a tenant within its quota waits for a heartbeat whenever its traffic moves, and stops without a leader |
| **A bucket per shard, whose fill rate the leader sets in its answer to each heartbeat** | No message of its own. The leader's bucket for the cluster repays what late reports let through. |

A shard reports the tokens that its bucket has drawn, not the bytes that it has admitted. A chunk of several seconds' quota would otherwise be repaid twice, by the shard and by
the cluster. A refused chunk reserves its position in the bucket's running total, and the busy reply's delay is the time until then. That gives turns without a queue or a timer, and
a tap of 0.3.0 needs nothing new. Grants stop at the balance, so a current tap sends no byte that is discarded. A tenant without a quota costs two comparisons per chunk.

Stream slots are granted exactly, because counting after the fact lets `send` of 20 files open all of them at once. The price is a heartbeat or two at each opening.

## What to erase

Only live entries and archived chunks have a known tenant. A segment also has released entries, checkpoints, abandoned fragments, copies that compaction has left, and behind its
end the bytes of the file's previous use.

| Option | Verdict |
| --- | --- |
| A key per tenant, which deletion destroys | Encrypts every byte for every tenant, and the key is on the same disks and backups |
| Zero the tenant's extents | Misses all of the above, and in the log passes for damage |
| **Log: copy the live records to new files. Archive: zero all but the extents that the index still needs** | Needs no attribution, and no write touches a byte that stays, so a crash costs only a repetition |

The cost is proportional to the shard's data and not to the tenant's, and several deletions share one pass. The log loses its preallocated files until its next start.

A shard may not start as soon as its own copies are clean, because a backfill from a primary that has yet to release the tenant would bring the bytes back. So the leader first waits
for all primaries. The segment label records the finished version, so a restored backup erases again.

An index file is written again with its remaining blocks at their old offsets. A query that had looked up an offset before would otherwise read a valid block of another tenant.

## Using the name again

A disk that returns after a year, a tombstone that answers "already sent", and an export's keys would each mix two customers of one name, and a credential carries only the name.
Retiring it makes every one of these checks a lookup, with no clock. It costs 30 bytes in the nodes' map.

## Measurements

| Check | Result |
| --- | --- |
| Simulated, ten times the quota on six shards, from one stream to 40, with chunks of 2 to 600 kB | Within 7% of the quota over 20 s. No byte is discarded, and the other tenant gets no busy reply. |
| Real processes on two cores, 200 Mb/s of the main job's mix, three alternating runs: p99 without and with a tenant at ten times its quota | Small streams: 31, 32, 30 against 30, 32, 36 ms. Elephants: 30, 46, 46 against 44, 63, 37 ms. |
| A tap of 0.3.0: four files, 24 MB, with 2 MB/s and two streams | 13.4 s, with all results |
| 300 simulated deletions, each with a late node and power losses during the erasure | No marker remains, and no other chunk is lost |
| `experiments/packet_archive/erasure_time.sh`: two nodes on one disk, each with an archive of 4 GB | 8.6 s, one run |

**The main job at full rate is not measured with a quota,** for the reason that [the archive's note](packet-archive.md#cost) gives. Nor is the latency of other tenants during an erasure.

## Wrong guesses

- Releasing unread results broke the sink's accounts, which assumed that only read ones are trimmed. Two of three sinks failed a check in the first run on real processes.
- `tenant delete` then waited without end for partitions that had no primary. It now exits with 11.
