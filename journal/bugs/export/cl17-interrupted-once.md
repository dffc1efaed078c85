# CL17: an interrupted `export --once` exits 0

**Found by.** A model tester.

**Symptom.** Nothing was exported.

**Cause.** A stop was not told from having caught up.

**Fix.** It exits 1.

**Test.** `test_interrupted_single_export_fails`.
