# HC4: another restart hides an unreachable holder again (open)

**Found by** a model tester. It is the rest of [FO7](fo7-unreachable-holder-hidden-in-slow-pairs.md), and no regression.

**Symptom.** After each further restart of a holder whose firewall stayed closed, `status` exited 0 for 20 s, and then for 40 s.

**Cause (from the code).** The node is then a spare, and FO7's report covers only eligible nodes. While a role's third node is down, that report also names the healthy end of a stalled pair.

**No fix was tried.** A spare's stalled pairs may be outdated, so an exact report needs FO3's inbound probe.

**Test.** It has none of its own. `HolderThatNoPeerCanConnectToIsNeverReportedAsHealthy` is expected to fail for the same missing probe.
