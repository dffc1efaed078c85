# ZZ1: a sensor's live connection overtook its own backlog

**Found by** a model tester, as a regression of the fixes of [ZA1](za1-waits-of-connections-add-up.md) and ZA2.

**Symptom.** A sensor uploaded 10 minutes of backlog, closed, and connected with live packets. 20 flows became 40.

**Cause.** ZA2's fix exempted a live first packet from the hold by packet time, and ZA1's from the wait for unread bytes, so nothing ordered the two connections.

**Fix.** Before its first packet, a live connection waits while an earlier upload from its address has unread bytes, for at most 16 MiB of each. The tap is never idle during that wait.

**Limit.** It does not wait for a backlog's end that is still on the network; that is [YE2](ye2-consecutive-uploads.md)'s open case.

**Test.** `test_live_connection_waits_for_the_unread_backlog_of_its_sender` fails without the fix.
