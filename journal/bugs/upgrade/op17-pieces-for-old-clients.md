# OP17: an exporter of 0.1.0 took each piece for a result

**Found by** a model tester: the PostgreSQL exporter of 0.1.0 numbered each piece's rows from 0, so 13,600 of 31,903 rows
repeated a key.

**Cause.** The sink sends pieces to every subscriber, and 0.1.0 ignores the header fields that describe them.

**Failed attempt.** A subscriber without the optional fields of Subscribe got the pieces joined. Its reader waited before the
first piece until the last was committed, and the sink deleted no piece before every consumer had committed the last. That
caused a [silent loss](rl1-client-upgrade-skips-pieces.md) and a [deadlock](rl6-old-reader-deadlocks-sink.md). Both
are worse than repeated keys, so it was reverted before any release had it.

**Joining cannot be complete.** A header announces the size of its message, so the sink would have to hold a whole result before it sends
any of it. It cuts a result when it cannot hold it, and only the reader's commit frees that space.

**Fix.** A subscriber with a consumer and without the optional fields of Subscribe is refused when it reaches a piece, with the advice to upgrade. Its consumer
keeps the result, so the upgraded client continues there. A reader without a consumer still gets pieces: it would lose results by a refusal, and the keys in the lines are right.

**Cost.** The sink cannot tell the PostgreSQL exporter from the other named consumers of 0.1.0, which were right if they only appended lines. They stop too, and a full sink then causes busy
replies until they are upgraded. Refusing them at their start instead would stop the many that never meet a piece.

**Repair.** Only the column `event_index` is wrong, not the field in `event`. The upgrade of the tables of 0.1.0, which rewrites them
anyway, now copies the field to the column. The test of that upgrade starts from wrong columns.

**Test.** `ConsumerWithoutOptionalFieldsIsRefusedAtAPieceAndLosesNothing`. It replaces the expected failure that asked for joining.
