# IA2: a rerun exited 0 if another generation seemed to have the first byte of a discarded one (partly open)

**Found by** a model tester.

**Symptom.** An abort discarded packets 200 to 500 of a growing file. A rerun exited 0 instead of 11 after a copy of 300 packets, after an empty capture, or if Python had extended the file. 0.2.0 passes the empty capture.

**Cause.** `find_incomplete_generation` tested only the first lost byte, and a library's continuation, or an empty capture that matches as one, counted as starting at 0.

**Fix.** It follows the covering generations up to the match, and a continuation starts where it has matched. In 360 random histories, 270 of them with aborts, that turned three silent losses into reports and changed nothing else.

**Open.** `follows_lost_input`, which decides for a rerun of under 4,096 bytes, has the first flaw too; one of those histories shows it. No fix was tried, because a wider condition there sends packets again instead of reporting them.

**Tests.** Three cases of `test_rerun_reports_a_discarded_generation_unless_a_copy_has_all_of_it` fail without the fix. `test_tiny_rerun_of_a_partly_refilled_loss_is_sent_or_refused` is expected to fail after a copy.
