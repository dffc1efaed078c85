# RL4: two tenants cannot continue one export in a directory

**Found by.** A model tester.

**Symptom.** The second exporter exited 1.

**Cause.** Each held the predecessor's lock exclusively.

**Fix.** They share it once the predecessor's batches are published.

**Test.** `test_tenants_continue_an_export_of_all_tenants_together`.
