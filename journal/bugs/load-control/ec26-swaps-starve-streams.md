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
logs of 1 GiB stall for 3.7 s. A trace showed another cause than compaction. One write covers at most one segment, which is 128 KiB in such a log, so
the cluster carries about 200 kB/s. A chunk then needs 5 s from its acceptance to its result, and admission refuses a stream for up to 7 s before that.
Limiting the log's queue to two or three writes did not help: 4 and 4 of 8 seeds still exceeded 10 s, against 6 before. Writing several segments at once
was not tried, because recovery relies on a batch being written only after all earlier ones are durable.
`KnownIssue.SmallLogsOnSlowDisksKeepTheStallLimit` is expected to fail.
Since an overdue chunk becomes live traffic, 5 of 20 seeds stay under 10 s, so the test tries several.

In another trace, the accepted backlog alone was 2.25 MB, or 8 s of the log's throughput. Two more attempts limited each stream while the log's delay is over 200 ms:

| Failed attempt | Seeds over 10 s |
| --- | --- |
| No chunk while the oldest without a result is older than 0.5, 1 or 2 s | 22, 26 and 28 of 30 |
| At most 1, 2 or 4 chunks without a result | 0, 1 and 0 of 20, but each with stalls above 9.5 s. It would also limit every stream on a slow disk to that many chunks per round trip, with logs of any size. |
