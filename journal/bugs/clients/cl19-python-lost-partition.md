# CL19: with a lost partition, Python yields nothing

**Found by.** A model tester.

**Symptom.** It raised before it connected.

**Cause.** The lookup of each primary raised for a lost partition.

**Fix.** It calls `on_missing`, yields the others' results, and raises at the end.

**Test.** `test_reader_yields_served_partitions_and_then_reports_the_others`.
