# NE26: behind PgBouncer, a database crash leaves a gap

**Found by.** A model tester.

**Symptom.** With `synchronous_commit = off` on the server, rows were lost without a message.

**Cause.** The session's setting stayed with one server connection, and the pooler hid the crash from the exporter.

**Fix.** Each transaction sets its own values, at the cost of one round trip. The verification of CL1 detects a rollback.

**Test.** `test_each_transaction_has_its_own_durability_and_timeout`.
