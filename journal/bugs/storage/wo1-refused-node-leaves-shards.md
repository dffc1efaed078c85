# WO1: a refused node left its shards in the other node's directory

**Found by** a model tester, as a hole in the fix of [ST1](st1-op2-foreign-log.md).

**Symptom.** A sink with 4 shards was refused on the directory of an ingress node with 1. That node then adopted the 3 empty logs, and failed to start for their ports or buffers.

**Cause.** All shards opened their logs at once, and the map's owner was checked after that.

**Fix.** A node first opens the logs that exist, then checks the saved map, and only then creates the other logs.

**Cost.** A start that adds shards loads the saved map twice.

**Tests.** Both tests of `test_log_ownership.py` now give the sinks a second shard, and compare the whole directory. They fail without the fix.
