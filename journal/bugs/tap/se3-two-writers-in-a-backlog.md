# SE3: a directory's backlog of two rotating writers splits their flows (open)

**Found by** a model tester.

**Symptom.** Two writers with three files of 600 s each gave 12 flows instead of 4, with exit status 0 and no message.

**Cause.** Whole files are sent in order of modification time, and a stream has one packet time. One writer's flows time out during the other's file.

**Change.** The tap now says so when a file starts over 20 s before the end of the one that it sent before, and within that one's times. That is no fix.

**No fix exists within the documented order.** That order fixes the stream's bytes, and results must equal those of `analyze` for the same bytes. Take the files lan-0, wan-0, lan-1 and wan-1 of the test. After
the first three, packet time is 600 s past wan's last packet, so its flow has ended by the documented timeout, and `analyze` of those three reports it so. The fourth file cannot take back a delivered
event, and nothing in the first three announces it. `analyze` gives 3 flows for the four files in that order, and 2 for the same packets merged by time. So a fix must change the order or the timeouts.

**Rejected.** Freezing the timeout clock during the repeated interval does not help: it still advances by a whole file of the first writer between two of the
second. Merging the files by packet time would. It changes the documented order, and the bytes of the stream, so a directory without its ledger would no longer match what
0.2.0 sent of it and would be repeated. A file and its compressed copy would also take turns, each time with a new comparison from the start. A clock per
source is the same change that [concurrent connections](ne12-concurrent-connections.md) need.

**Tests.** `test_files_with_overlapping_times_are_reported`; `test_backlog_of_two_writers_splits_no_flow` is expected to fail.
