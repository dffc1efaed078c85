# HC3: a slow live sender's backlog overtakes within one read (open)

**Found by** a model tester. It is the rest of [GT1](gt1-live-backlogs-out-of-step.md), and no regression.

**Symptom.** After 100 s with a full spool, the flows of live senders of 30 and 1 kB/s were split. The tap gave its notice about packet times.

**Cause.** A read of up to 256 KiB is spooled whole, and holds apply only between reads. One read covered all 100 s of the slow sender.

**No fix was tried.** It needs a merge of the connections by packet, which would replace the holds.

**Test.** `test_live_backlog_within_one_read_is_in_time_order` is expected to fail. Its control is `test_backlogs_of_live_senders_are_read_in_time_order`.
