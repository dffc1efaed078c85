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
first; more jobs were not measured.
