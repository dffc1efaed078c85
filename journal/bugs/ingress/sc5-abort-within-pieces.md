# SC5: a rerun repeats the pieces that an aborted stream had delivered (open)

**Found by** a model tester. A stream stalled on a full sink, within a result. After `stream abort` and the rerun, 964 of 20,000 queries had two events.

**Cause.** An abort ends the generation before the first chunk without a whole result, and the rerun sends that chunk again.

**No exact fix exists for an abort that needs no stage and no consumer.** The pieces are delivered, and cannot be withdrawn. The rest of that result needs the stages, their state and space in the
sink, and an abort must end the stream and free its chunks without any of them. The rerun has other state and other chunks, so its events do not correspond to the pieces' bytes. So the chunk
is either sent again, which repeats its first events, or skipped, which loses the others. A repetition can be removed, and a loss cannot.

**Failed attempt.** If the sink had pieces, the aborted stream first took a route through its stages for that one result, and was truncated after it, or at the route's first failure. The
test's capture then had no repeated event. But in the reported case no consumer reads, so the abort had no effect: 305 s later the simulated stream was still open, with all 4.6 MB of its entries in
the ingress log. The later chunks cannot be freed alone, because a release covers all earlier entries of a stream. A full sink is when a busy reply tells the operator to abort, so this trades a
reported repetition for a tenant that stays blocked, and it was not kept. With a timeout it would end as today in that case.

**Mitigation.** The abort's `error` event says that the other events of its sequence will be repeated, so a user can delete exactly those.

**Test.** `test_rerun_after_an_abort_within_a_result_repeats_no_event` checks that event, and is then expected to fail.
