# UC6: after a restart, a stream that a full sink had never taken could not continue

**Found by** a model tester. It was a regression of [SO3's fix](../restore/so3-sink-ahead-of-ingress.md).

**Symptom.** Its tap got busy replies, and `stream close` exited 11, until a consumer freed the sink.

**Cause.** A full sink refuses the route of a stream that it does not know, so ingress never learned the sink's position.

**Fix.** That refusal counts as position 0, as it does for an abort.

**Test.** `IngressRestartTest.StreamThatAFullSinkHasNeverTakenContinues`.
