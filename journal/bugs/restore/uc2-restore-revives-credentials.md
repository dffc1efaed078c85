# UC2: a restore from a backup makes revoked credentials valid again

**Found by** a model tester. The manual did not say so.

**Why it has no fix.** A revocation exists only in the map, which the restore replaces. The restored cluster has the disks of one in which it never happened, and which must accept the credential.

**Remedy.** The procedure now has a step that repeats the requests since the backup.

**Test.** `test_revocation_outlasts_a_restore` follows that step, and is then expected to fail.
