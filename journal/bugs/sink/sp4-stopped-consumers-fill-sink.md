# SP4: a few stopped consumers block the sink for every tenant

**Found by.** A model tester.

**Symptom.** With four such tenants, an exported tenant got no result.

**Cause.** Each counted as being read for 15 s, and took a tenth of the log from the reserve.

**Fix.** A tenant sees only a share of the remaining reserve. Tenants whose consumers are not connected stop at 115% of the
capacity, those without a recent commit at 117.5%, and the others at 120%. A share of an eighth for committing tenants was
too slow for `ReadTenantContinuesWhenABackfillHasOverfilledAHolder`; it is a quarter.

**Test.** `SpaceTest.AnyNumberOfStoppedConsumersLeavesSpaceForARunningOne`.
