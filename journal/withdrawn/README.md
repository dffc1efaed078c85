# A withdrawn redesign of load control and the data path

The entries in this directory describe code that is in the history at `0765951`, and not in the product. Their links refer to
that tree. Reverting the commit after it restores the code. It was withdrawn whole, because its parts depend on each other and
these faults remained:

| Fault | Evidence |
| --- | --- |
| P3 regressed, probably with the rate-weighted scheduler | `BacklogsYieldAtSurvivorThatIs92PercentBusy`: unaffected streams kept 0.30, and with the new admission one stalled for 10.2 s. `BacklogOfAFailoverYieldsWhenIngressPortsAreNearlyFull`: 0.72 against 0.8 |
| An `O_DIRECT` write through io_uring sometimes never completed on ext4 | 50 of 242 system tests failed. With `SINGLE_ISSUER` and `DEFER_TASKRUN`, reaping sometimes returns `EEXIST`, which is ignored; without those flags, 11 of 11 tests passed in one trial. With buffered writes, 2 of the first 140 failed, both on health reporting |
| No gain was shown on generated scenarios | 20 of 60 passed with the new stage placement alone, against 27 of 100 before. The whole design was not measured |

The mistake was to land the scheduler, which deletes the recovery throttles, before the fault tests passed with it. Restore the
instruments and the data path first, with buffered writes, and the scheduler only together with those two tests.
