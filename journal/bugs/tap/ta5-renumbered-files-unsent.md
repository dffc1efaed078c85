# Renumbered files stayed unsent

Found by a model tester. Three renumberings during `send DIRECTORY` left half of the files unsent, with exit status 0.

**Cause.** The loop ended after three passes, whatever the ledger said.

**Fix.** The final listing fixes a set of files by record, content and time. The tap continues until each is sent, counted or
reported, and fails otherwise.

**Cost.** Two more listings per run.

**Test.** `test_files_renumbered_throughout_a_run_are_all_sent` in tests/system/test_tap_identity.py.
