# UC3: a restart loaded the state of every idle stream

**Found by** a model tester. It was a regression of [SO3's fix](bug-so3-sink-ahead-of-ingress.md).

**Symptom.** Idle streams whose state exceeded `worker.state_limit_bytes` all got routes after a restart, and live and new streams were refused for good.

**Cause.** A stream that needed the sink's position opened a route at once, and the route restored its state.

**Fix.** Unless its partition has had a recovery, it waits for its next chunk or its close.

**Tests.** `IngressRestartTest.IdleStreamTakesNoStageMemoryUntilItsNextChunk` and `IdleStreamCanBeClosed`.
