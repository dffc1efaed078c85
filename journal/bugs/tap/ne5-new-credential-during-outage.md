# A new credential stopped a directory's spooling

Found by a model tester. A tap that started during an outage let its ring overwrite files.

**Cause.** It waited for the cluster's identity to choose a ledger.

**Fix.** It uses the ledger with its seeds, and starts the input again if the cluster proves to be another.

**Cost.** That other cluster's spool then has these files too.

**Test.** `test_directory_is_spooled_with_a_new_credential_during_an_outage` in tests/system/test_tap_spool.py.
