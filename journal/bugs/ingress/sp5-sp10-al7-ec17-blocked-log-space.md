# SP5, SP10, AL7, EC17: blocked streams fill the ingress log for every tenant

**Found by.** Model testers; the simulator for quarantined chunks.

**Symptom.** A healthy tenant could not open a stream, because the log was full of the backlogs of tenants without consumers, chunks
with failing snapshots, reservations of unfinished chunks, or quarantined chunks.

**Cause.** Each was bounded per stream or per primary at most, and could take the state reserve up to 126% of the capacity.

**Fix.** `BlockedSpace` sums the bytes that the pipeline does not free by itself. A tenant may block as much as remains of two thirds of
a holder's capacity. Because any backlog may become blocked, all backlogs share that limit, beyond which a tenant gets a small window. While much is
blocked, a first chunk waits until the sink has taken its route, and chunks without progress for 10 s are abandoned. `status` names the tenant.

**Failed.** Without the route's check, the reported case still failed; each new tenant could add a chunk. Counting each byte twice for
the holder's other primaries throttled a tenant with one suspended chunk, so the estimate is now limited by what the others use.
The route's check first had a timeout of 2 s, and covered only chunk 0. The case then failed in 3 of 6 runs on starved cores, with logs at
126%: routes took longer to reach the sink, and a second chunk took the state reserve. The check now lasts until the route attaches, covers
every chunk before the first result, and also applies in a log that is 90% full, whose blocked bytes may not be known yet.

**Cost.** Backlogs fill about two thirds of a log before busy replies. Streams that were open before the sink filled can still add
a chunk each until the log is 90% full. While space is short, a new stream gets a busy reply until its route attaches.

**Tests.** `BlockedSpaceTest`.
