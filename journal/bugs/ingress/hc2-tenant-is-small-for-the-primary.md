# HC2: a tenant that was small for a very large primary filled its backups

**Found by** a model tester. It is the rest of [FH1](fh1-new-streams-fill-a-smaller-backup.md).

**Symptom.** With ingress logs of 1 GiB, 8 and 8 MiB, one tenant's new streams filled the small ones to 126%, and another tenant's taps did not finish.

**Cause.** The higher limit for a small tenant applied to the backup, but the tenant's size was compared with the primary's log.

**Fix.** That limit needs a tenant that is also small for the partition's fullest holder. Nothing changes with equal logs.

**Test.** `TenantThatIsSmallOnlyForThePrimaryLeavesAnotherSpace` fails without the fix.
