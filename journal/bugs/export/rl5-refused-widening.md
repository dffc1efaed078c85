# RL5: a refused widening creates its consumer

**Found by.** A model tester.

**Symptom.** The old exporter's restart was then refused.

**Cause.** The predecessors were locked after the consumer was created.

**Fix.** They are locked first.

**Test.** `test_tenants_continue_an_export_of_all_tenants_together`.
