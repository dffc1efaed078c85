# ZY1 to ZY3: a live connection's wait for its sender's backlog (partly open)

**Found by** a model tester. ZY1 and ZY2 were regressions of the fix of [ZZ1](zz1-live-connection-overtakes-its-backlog.md).

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| ZY1 | With a full spool, a live sender was not read for a whole replay from its address. | After 10 s of the bounded wait its first packet was no longer current, so it was held like a replay. | The time at which that packet was read decides. |
| ZY2 | The next upload overtook the end of a long one. | A live connection's wait had used up the upload's 16 MiB. | Live connections have a count of their own. |
| ZY3 | A live connection overtakes a backlog that itself waits for an idle connection. | It waits for no held upload. | None was tried. It would have to wait for other senders' timeouts, during which its writer can drop packets. |

**Tests.** `test_live_sender_waits_only_for_a_part_of_a_replay` and `test_live_connection_does_not_interleave_consecutive_uploads` fail without the fixes.
`test_live_connection_waits_for_a_held_backlog` is expected to fail.
