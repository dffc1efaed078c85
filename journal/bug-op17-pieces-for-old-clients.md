# A client of 0.1.0 takes each piece for a result (open)

**Found by** a model tester: the PostgreSQL exporter of 0.1.0 numbered each piece's rows from 0, so 13,600 of 31,903 rows
repeated a key.

**Cause.** The sink sends pieces to every subscriber, and 0.1.0 ignores the header fields that describe them.

**Failed attempt.** A subscriber without the optional fields of Subscribe got the pieces joined. Its reader waited before the
first piece until the last was committed, and the sink deleted no piece before every consumer had committed the last. That
caused a [silent loss](bug-rl1-client-upgrade-skips-pieces.md) and a [deadlock](bug-rl6-old-reader-deadlocks-sink.md). Both
are worse than repeated keys, so it was reverted before any release had it. Every subscriber gets pieces, as in 0.2.0.

**Rejected.** Refusing all such subscribers, because a client written for 0.2.0 may omit the fields too.

**No complete fix is possible.** A header announces the size of its message, so the sink would have to hold a whole result before it sends
any of it. It cuts a result when it cannot hold it, and only the reader's commit frees that space. Joining only when space happens to
suffice would be code for one old client, and would leave the usual cause of pieces.

**Repair.** Only the column `event_index` is wrong, not the field in `event`. The upgrade of the tables of 0.1.0, which rewrites them
anyway, now copies the field to the column. The test of that upgrade starts from wrong columns.

**Test.** `PiecesKnownIssue.ReaderWithoutOptionalFieldsGetsWholeResults` is expected to fail.
