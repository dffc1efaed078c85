# A client of 0.1.0 took each piece for a result

**Found by** a model tester: the old exporter numbered each piece's rows from 0, so 13,600 of 31,903 rows repeated a key.

**Cause.** The sink sent pieces to every subscriber.

**Fix.** A subscriber that sends no optional field gets the pieces joined. Its reader waits before the first piece until the
last is committed, and then reads across the entries, with no copy in memory. Other streams' results can lie between the
pieces, so the sink now deletes no piece of a complete result before every consumer has committed the last.

**Rejected.** Refusing all such subscribers, because a client of 0.2.0 may omit the fields too. Only a result that the log
cannot hold is refused, after 20 s and without a loss.

**Cost.** Such a client of 0.2.0 needs one more byte in Subscribe for a result above the log's space. The first version
lost pieces at a change of client (bug-rl1-client-upgrade-skips-pieces.md).

**Tests.** `WholeResultsTest`.
