# EE5: `results` has gaps and exits 0

**Found by.** A model tester, from the journal and the documents.

**Symptom.** Retention deleted results ahead of a slow reader.

**Cause.** The deletion was only a note.

**Fix.** A deletion after a tenant's first result in that partition, or after catching up, exits 11. With `--stream` and
`--follow`, the notice may concern other streams, so the stream's next sequence decides. The libraries report each deletion
to their caller. The promise check again permits only a missing prefix.

That alone made a fast `results` fail whenever results expired during its read. So expiry waits for a reader that has advanced
within 2 s, unless the space is needed.

**Test.** `SpaceTest.ExpiryDoesNotOvertakeAnAdvancingRead`, `GapDetector`, `test_results_fails_when_a_deletion_overtakes_it`.
