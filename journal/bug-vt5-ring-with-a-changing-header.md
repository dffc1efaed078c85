# VT5: a ring whose file header changes repeats its previous cycle (open)

**Found by** a model tester. It is a regression of UT3's fix; 0.2.0 has it too.

**Symptom.** A writer overwrites the file in place with another header, and writes its first packet later. The tap sends the old capture again, and exits 0.

**Cause.** A new key with the old first time counts as an edited copy.

**Attempts.** None. Skipping a copy whose packets are all unchanged should fix it.

**Test.** `test_ring_whose_header_changes_before_its_packets`, expected to fail.
