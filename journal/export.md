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
