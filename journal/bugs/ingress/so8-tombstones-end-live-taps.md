# SO8: full tombstone space ended live taps while `status` was healthy

**Found by** a model tester, on real processes. The refusal came with [EC8](ec8-evicted-tombstones.md).

**Symptom.** With 32,000 finished streams in 8 MiB logs, new live taps exited 65, and `status` exited 0.

**Cause.** Ingress answered every tap with a final refusal, and `status` looked only at the whole log.

**Fix.** It is a busy reply, so a live tap spools and continues when there is space. Only `send` of a file, which can be sent later, asks for the
refusal. `status` reports a problem from 80% of the limit.

The same report noted that a node without a log hid that it could not save its map: the error was shown only as part of a shard's log. `/status` now has
`disk_error` for every role, which `status` and `/readyz` use.

**Tests.** `test_oldest_tombstones_make_room_for_new_streams`, `test_stage_node_that_cannot_save_its_map_is_a_problem`.
