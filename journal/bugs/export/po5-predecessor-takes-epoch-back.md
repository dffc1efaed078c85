# PO5: two exporters stored every row after a scope was widened

**Found by** a model tester, as a hole in the fix of [CL5](cl5-op9-widened-export.md).

**Symptom.** The leading controller hung while a new consumer name started on PostgreSQL. The supervised old exporter restarted, and both ran.

**Cause.** The successor replaced its predecessor's epoch, then created its consumer, and only then stored its source. A predecessor that
restarted in between saw no successor, and took its epoch back.

**Fix.** On PostgreSQL the successor stores its source first. A predecessor that starts later sees it, and an earlier one loses its epoch.
A directory's locks are still taken first, because they last, and their refusal must create no consumer.

**Test.** `test_successor_excludes_an_exporter_that_restarts_while_its_consumer_is_created`.
