# `stream abort` discarded HTTP events of chunks that had their results

**Found by** a model tester, as a lead.

**Symptom.** A generation began within a connection, and its chunk with three HTTP exchanges had its result. After `stream abort` there was no `http` event; after `stream close` there were three.

**Cause.** Without the connection's start, the events wait in the decode stage until their statuses are certain. An abort is for streams whose stages cannot continue, so it calls none.
Its `error` event has always said that open flows are discarded, but `operations.md` and `guarantees.md` named only the chunks without a result.

**Change.** Both pages now say it. The behavior is unchanged. Letting an abort first ask the stages for their open flows was not tried: it needs the replay that the abort is meant to avoid.

**Test.** `test_events_that_wait_in_an_open_flow_are_delivered_or_reported_as_discarded`.
