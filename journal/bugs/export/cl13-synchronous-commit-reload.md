# CL13: a reload of `synchronous_commit` loses rows

**Found by.** A model tester.

**Symptom.** Rows that the sink had deleted were lost in a crash of the database.

**Cause.** The session set its own value only if the server's was off at the start.

**Fix.** Each transaction sets one.

**Test.** `test_each_transaction_has_its_own_durability_and_timeout`.
