# EC26: an overload starves a stream on other seeds

**Found by.** A model developer, before 0.2.0.

**Symptom.** `AdmissionStarvesNoStream` stalled for 10 s on 18 of 60 seeds during the work on 0.3.0.

**Cause.** Not admission, which did not limit in the traced seed. The only partition changed its primary every 2 to 3 s, and each change
discarded all unfinished chunks. Without planned moves, 0 of 60 seeds failed.

**Failed.** Suppressing only the lag reports, suspending moves while admission limits, and bounding the simulator's port reservations
left at least 17 failures each.

**Fix.** The controller keeps a heavy partition's new primary for several seconds. All 60 seeds then pass, with stalls of up to 8.9 s.

**Open.** Before that fix, `ResultsStarveNoFenceAndNoReleaseInSinkLog` exceeded its 5.5 s on 4 of 60 seeds, and seed 59 did not finish in 60 s.
Seed 59 now passes. Six seeds take 50 to 56 s, so that failure was probably the schedule's deadline of 60 s.

The stall grows with the disks' latency, and needs a small log. At 300 ms per write, logs of the minimum size exceed 10 s on 3 of 3 seeds, and
logs of 1 GiB stall for 3.7 s. That fits the earlier finding that writes wait while a small log is compacted. No fix was attempted.
`KnownIssue.SmallLogsOnSlowDisksKeepTheStallLimit` is expected to fail.
