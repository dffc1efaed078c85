# WC1: streams that a stage had shed resumed at two per second

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** After a restart of one of two reassembly nodes near `worker.state_limit_bytes`, hundreds of active streams got "a stage has no
memory for more state" for minutes, beside a nearly empty node.

**Cause.** Each ingress shard resumed one stream per 500 ms, so that load reports showed its state before the next, however small it was.

**Fix.** The shedding shard reports the route's state as a fraction of its hysteresis, an eighth of its limit. All ingress shards together
resume that much per 500 ms, and each still at least one stream.

**Not changed.** Above its limit a shard sheds its newest routes first, and idle ones only afterwards. A route that waits for the sink looks idle
too and cannot leave, so counting on idle ones would let the state grow further. Active streams now replace idle ones by an eighth of the limit per cycle.

**Cost.** Resumed streams can exceed the limit by an eighth, until they are shed again. The node protocol has a new field.

**Tests.** `StateLimitTest`.
