# A consumer of 0.1.0 deadlocked the sink

**Found by** a model tester, in the unreleased attempt to [join pieces for old clients](op17-pieces-for-old-clients.md).
With 64 MiB logs and 30 concurrent results of 4.7 MB, an exporter of 0.1.0 got 12,729 of 127,290 lines and was then refused
after each restart. Streams stalled on the full log.

**Cause.** A sink that is short of space stores the first pieces of many results, and relies on consumers to commit them. A
joining reader waited for the last pieces, so no space was freed and no result was completed. The attempt had assumed that
this happens only to a result larger than the log.

**Fix.** Joining was removed: every subscriber gets each piece as soon as it is committed.

**Cost.** A named consumer of 0.1.0 is [refused at a piece](op17-pieces-for-old-clients.md).

**Test.** `ConsumerWithoutOptionalFieldsIsRefusedAtAPieceAndLosesNothing` fails if joining returns.
