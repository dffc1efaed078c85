# Upgrading an exporter of 0.1.0 skipped pieces

**Found by** a model tester, in the unreleased attempt to [join pieces for old clients](op17-pieces-for-old-clients.md):
the new exporter continued the old one's destination, and 28,529 of 82,959 events were missing, with exit status 0.

**Cause.** Another stream's result gave the joining reader a cursor between two pieces. For a reader of pieces, that cursor
says that the first was delivered. This had been judged a narrow window, but an orderly stop suffices.

**Failed attempt.** A new kind of log entry recorded that a consumer gets a result joined, so that its later clients did too.
A reader without a consumer, which the sink cannot identify, still lost pieces, and the
[deadlock](rl6-old-reader-deadlocks-sink.md) was not addressed.

**Fix.** Joining and that entry kind were removed, so a cursor means the same to every client.

**Cost.** A named consumer of 0.1.0 is [refused at a piece](op17-pieces-for-old-clients.md).

**Test.** `ConsumerWithoutOptionalFieldsIsRefusedAtAPieceAndLosesNothing` fails if joining returns.
