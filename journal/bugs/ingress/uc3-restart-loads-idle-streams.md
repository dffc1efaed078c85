# UC3: a restart loaded the state of every idle stream

**Found by** a model tester. It was a regression of [SO3's fix](../restore/so3-sink-ahead-of-ingress.md).

**Symptom.** Idle streams whose state exceeded `worker.state_limit_bytes` all got routes after a restart, and live and new streams were refused for good.

**Cause.** A stream that needed the sink's position opened a route at once, and the route restored its state.

**Fix.** Unless its partition has had a recovery, it waits for its next chunk or its close.

The lasting refusal had a second cause, which 0.2.0 has too: a stage sheds state only down to its limit, but admits input again only below 7/8 of it.
Idle streams could stay in between for good. They are now shed down to 7/8.

**Tests.** `IngressRestartTest.IdleStreamTakesNoStageMemoryUntilItsNextChunk` and `IdleStreamCanBeClosed`;
`test_idle_streams_below_the_state_limit_do_not_stop_another`.
