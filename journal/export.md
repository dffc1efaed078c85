# Exactly-once export

The sink's cursor alone cannot make an export exact: a crash between the write and the commit repeats a batch, and the other
order loses one. So the destination stores the cursors atomically with the data, and the sink's cursor only permits deletion.

## Files

| Option | Result |
| --- | --- |
| Append to a visible file, and truncate it on recovery | Rejected: a program that tails the file would see lines that are later withdrawn and repeated. |
| Put the cursors in the data file | Rejected: users move and delete those files. |
| Write a hidden file, commit a state file that names it, then rename it | Chosen. Lines become visible only at rotation, 5 s by default. |

## PostgreSQL

A unique index with `ON CONFLICT DO NOTHING` would exclude COPY and cost an index insertion per event. One transaction per
batch with a cursor table needs neither. It has one hazard: a killed exporter's server process may still be committing when
the next exporter reads the cursors. The new exporter therefore first increments an epoch row, which each transaction
locks and checks before it commits. That also stops a second live exporter.

## Measurements

`export --once` with 4 jobs, one run each, on a shared 32-core machine with a load average of about 60.

| Destination | Results | Wall time |
| --- | --- | --- |
| Files | 850 MB, 906,000 events | 1.7 s |
| PostgreSQL 15, default settings, same machine | 258 MB, 262,000 events | 4.2 s: 63,000 events/s, with 0.5 s of CPU in the exporter |

3 GB of generated traffic gives 55,000 events and 43 MB. So 30,000 streams at 10 Gb/s with a 1 s flush give about 53,000
events/s, chunk events included, and at 60 Gb/s about 170,000. Files exceed both. PostgreSQL with 4 jobs exceeds only the
first.

## Where PostgreSQL's time goes

The exporter uses about a tenth of the CPU; the rest is the server's. One `COPY` of 110,000 mixed events from a file, into
a table with one column, one run each:

| Column | Time | Bytes per row |
| --- | --- | --- |
| `jsonb` | 1.84 s | 1,145 |
| `jsonb` with LZ4 | 1.78 s | 1,145 |
| `json` | 0.56 s | 792 |
| `text` | 0.37 s | 792 |

I had suspected TOAST compression, but no row reaches its threshold of 2 KB. The profile is the conversion to `jsonb`:
sorting keys, lexing, and `numeric_in` for the 49 features. There is no index to drop, and the other columns' parsing does
not show, so binary `COPY` was not built. With 16 jobs, about 40% of the samples of `pg_stat_activity` wait for the
table's extension lock; a partitioned table might remove that, and was not tried.

The first figure, 63,000 events/s, came from a loaded machine. Few streams also divide unevenly among jobs: 32 streams
gave 97,000, 139,000 and 193,000 events/s with 4, 8 and 16 jobs, and 256 streams gave 134,000, 170,000 and 244,000.

The default is now 8 jobs. The column stays `jsonb`, which can be indexed and is parsed once, and the manual describes
`json` as an option.

## Whose cursor counts

Release 0.1.0 started at the later of the destination's and the sink's cursor. After a database restore it exported 44 of
66 rows with exit status 0, although the sink retained all 66. Now only the destination's cursor counts, and the sink
reports deletions beyond it.

| Rule for a deletion beyond the cursor | Result |
| --- | --- |
| Always fail | Every new consumer of a cluster that has ever deleted a result would fail. |
| Fail if the destination has any cursor | A first run that is killed between two jobs' commits fails for no reason. |
| Fail if the consumer had committed those results | Misses a consumer that was deleted and created again. |
| That, or the consumer is not the one with which the destination began | Chosen. The destination stores that consumer's identifier. |

It also stores the scope. Making all tenants the default invites deleting a consumer and creating it wider, and the old
cursors would then pass over the other tenants' results.

## Results that a recovery repeats

A recovered sink partition gets again the results of which ingress had not heard, with new indexes. A partition's cursor
cannot recognize them, so the destination stores a position per open stream beside that cursor.

- The key is the stream's random identifier. Name and generation were the first idea, but they are reused after a
  tombstone expires or ingress loses the partition, and new results would then be dropped.
- The position is a byte offset and not a piece number, because a second computation may be cut elsewhere.
- A row per stream would add 30,000 upserts a second at the target load. The positions are one value in the partition's
  cursor row, which is updated anyway: 25 bytes per stream.
- Querying the events table needs an index that it lacks, and does not work for files.

## Commits within a file

A result larger than the sink's log arrives in pieces, and the next piece needs the space of the last. Committing only at
rotation would stall it for the rotation interval at each turn of the log, and a file per piece would ignore that interval.
The state now records the committed size of each hidden file, and the next process truncates and publishes it.

## Flow times in PostgreSQL

A search by `timestamp` found none of 89 flows in their own window. Giving that column the flow's start would make old and
new rows disagree, and cannot express an overlap. Generated columns need an immutable wrapper around the cast, and forbid
changing `event` to `json`. So the exporter writes two more columns, and the upgrade fills old rows in one rewrite.
Refusing a role that cannot alter old tables would stop a working export and fill the sink, so it continues without them.

## Commits beside a long query

PostgreSQL keeps every replaced row while an older snapshot exists, and an index lookup visits all rows that ever had its key. With 6,000 streams, 260 s after
another session had taken a snapshot, a commit's two statements on `eagerpipe_cursors` took 1,534 ms instead of 11. At 16 MiB per commit, an export of
60 Gb/s would fall behind within minutes of a `pg_dump`.

| Option | Outcome |
| --- | --- |
| Append a row per commit, and delete old ones | Needs a `DELETE` privilege that documented roles lack, and a compaction. |
| Update by `ctid` | The unique check of each new index entry still visits every row of that key. |
| Add a `revision` column to the primary key | Built, and fast. But it needs the tables' owner, and a `pg_dump` whose snapshot precedes the upgrade fails on the dropped index. |
| Count updates in the unused upper bits of `partition` | Chosen: each update has a new key, and neither the schema nor the privileges change. |

The check for a restored table now looks up the writer's exact keys instead of scanning the consumer's rows. In the same experiment (one run), the two
statements take 14 ms before the snapshot and 17 ms after 260 s of it. The table still grows while the snapshot lasts, by 72 MB per minute instead of 37, because commits stay
frequent. Each update now also adds an index entry, so without a snapshot the table grows by 25 MB per minute until autovacuum runs, where it used to stay at 4 MB.

The first regression test also passed on the old code: updates within a page add no index entry. It now prevents those with a second index.

## What a destination remembers across a restore

The destination knows the sequences of each partition's open streams and its last 8 ended ones,
and the other ended generations only by a Bloom filter. So after a restore or a recovery, `event_index` can also be raised without need: for 2% of
the later generations if 100 streams of the partition had ended before, and for most after 1,000. It is raised for all in a partition that an exporter of 0.1.0 or 0.2.0 has read, because those recorded no names.
A consumer name that first reads after the restore has no such filter.

The destination recognizes a recomputed result by 64 [ranges of origins](../docs/protocol.md#consumer-service-3) per partition, and a library's cursors by 16: each
ingress primary takes one per tenant, and each change of it about three for each stream that is open then. Each open stream splits a range until it ends, and
raises that limit by one; those without a result raise it by at most 2,048.
