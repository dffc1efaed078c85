# SO6: a sink copy that was being backfilled at the stop made the upgrade be refused

**Found by** a model tester, who stopped the old nodes one after the other with SIGTERM, which starts drains. The sink had deleted nothing.

**Cause.** The check took a stream's oldest result on any disk for the end of its deleted ones. A backfilling copy has the newest entries first.

**Fix.** A sink copy with a gap reports no deletions. The leader waits for a complete holder anyway, if one exists. An ingress copy with a gap still reports
its checkpoints, which can only prevent a refusal.

**Test.** `OpenStreamsTest`.
