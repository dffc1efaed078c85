# AL1: many readers take a sink past its transfer buffer limit

**Found by.** A model tester.

**Symptom.** 400 readers took 100 MiB of a 32 MiB limit.

**Cause.** Each reader sized a log read by the free output memory, but reserved nothing until the read completed.

| Path | Finding |
| --- | --- |
| Stored results | The report |
| New results | The same: readers share one buffer at first, and each copies it later |
| Replay at ingress | The same; 200 streams passed an 8 MiB limit in the simulator |
| Backfill and restore | Bounded by a shared count, but not reserved |
| Quarantine, compaction | One buffer at a time, after a check for room |

**Fix.** `ChannelSender::set_reserved_bytes` and `PoolReservation` charge the bytes when the work starts. The first four paths use them.

**Cost.** A reservation counts twice, because a retained slice may keep a buffer of twice its size. Fewer reads run at once when memory is short.

**Tests.** `ReaderMemoryTest`, `ReplayMemoryTest`.
