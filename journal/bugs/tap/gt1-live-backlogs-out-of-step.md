# GT1: the backlogs of two live senders were no longer read in time order

**Found by** a model tester. It was a regression of [FT1's fix](ft1-live-sender-held-after-a-wait.md); 0.2.0 has it too.

**Symptom.** After 100 s with a full spool, the flows of two live senders with different rates were split. The tap gave its notice about packet times.

**Cause.** A sender that had been live was never held. Each got one read per round, so the packet time of the slower one ran ahead.

**Fix.** Such a sender's backlog waits for that of another live sender, but still not for a replay.

**Test.** `test_backlogs_of_live_senders_are_read_in_time_order` fails without the fix.
