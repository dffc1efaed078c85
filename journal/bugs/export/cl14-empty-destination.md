# CL14: a recreated consumer of an empty destination skips results

**Found by.** A model tester.

**Symptom.** Exit status 0, with a false note.

**Cause.** A destination without cursors replaced its first consumer's identifier.

**Fix.** It keeps that while the scope is the same.

**Test.** `test_recreated_consumer_of_an_empty_destination_reports_deleted_results`.
