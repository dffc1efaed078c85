# SC5: a rerun repeats the pieces that an aborted stream had delivered (open)

**Found by** a model tester. A stream stalled on a full sink, within a result. After `stream abort` and the rerun, 964 of 20,000 queries had two events.

**Cause.** An abort ends the generation before the first chunk without a whole result, and the rerun sends that chunk again.

**No exact fix exists for an abort that needs no stage and no consumer.** The pieces are delivered, and cannot be withdrawn. The rest of that result needs the stages, their state and space in the
sink, and an abort must end the stream and free its chunks without any of them. The rerun has other state and other chunks, so its events do not correspond to the pieces' bytes. So the chunk
is either sent again, which repeats its first events, or skipped, which loses the others. A repetition can be removed, and a loss cannot.

**Not attempted.** An abort could first try to finish that one result, if its stages work. It would then wait for a consumer, and keep the stream's checkpoint and chunks meanwhile.

**Mitigation.** The abort's `error` event says that the other events of its sequence will be repeated, so a user can delete exactly those.

**Test.** `test_rerun_after_an_abort_within_a_result_repeats_no_event` checks that event, and is then expected to fail.
