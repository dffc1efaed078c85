# EE20: export into tables of 0.1.0 can skip or repeat rows

**Found by.** A model tester, from the journal and the documents.

**Symptom.** A role that does not own the tables could not store scope or stream positions.

**Cause.** It continued without them.

**Fix.** It exits 78 until the owner has run one export. The sink keeps the results meanwhile. The code for the old tables is
deleted.

**Test.** `test_role_without_create_exports_and_only_the_owner_upgrades_tables`.
