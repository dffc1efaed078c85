# CL8: an exporter that vanishes in a transaction blocks all others

**Found by.** A model tester.

**Symptom.** Its successor, and exporters of other consumers, hung.

**Cause.** The successor waited for the lost session's row lock while it held the schema lock.

**Fix.** Transactions set `idle_in_transaction_session_timeout` and keepalives, and the schema has its own transaction.

**Test.** `test_each_transaction_has_its_own_durability_and_timeout`.
