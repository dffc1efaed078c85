# SE6: a truncated packet that carried a capture was taken for a cut record

**Found by** a model tester, as a regression of AN1. No release had this bug.

**Symptom.** An intact file with a snapshot length lost packets, had invented ones, and gave a false error.

**Cause.** A record with two different lengths, over an hour from its neighbors, counted as a misread header. If it contained a file header,
the records after it were not consulted.

**Fix.** An IP header confirms such a record, as it does in the search after damage.

**Test.** `CaptureDamage.TruncatedPacketThatCarriesACaptureBetweenPausesIsNoDamage`.
