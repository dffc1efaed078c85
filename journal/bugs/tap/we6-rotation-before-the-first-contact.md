# WE6: a live tap that had started during an outage exited at a credential rotation

**Found by** a model tester. 0.2.0 has it too.

**Symptom.** The tap exited 77 with its pipe open, although its client file had the new credential.

**Cause.** A credential that had never worked counted as a mistake, and the file was not read again.

**Fix.** Every refusal of a live tap first reads the file.

**Test.** `test_credential_that_is_rotated_before_the_first_contact`.
