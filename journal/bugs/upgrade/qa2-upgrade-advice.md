# QA2: the advice of a refused upgrade could repeat the refusal

**Found by** a model tester. With 16 MiB logs, stopping the consumers filled the sink, and the upgrade was refused again after each advised minute.

**Cause.** The advice assumed that a minute gives every stream a checkpoint. 0.2.0 takes none while a stream waits for the sink. Stopping the taps
instead failed too, with both releases: they discard a checkpoint that grows faster than its input while the ingress log lacks half of its capacity.

**Failed attempt.** The advice to close the streams that still lack a checkpoint worked with 0.2.0. With 0.1.0 they never finished: a stream's last result
has all of its open flows, and that release cannot store a result in pieces. They still waited for the sink after two minutes, and the upgrade was refused again.

**Fix.** The message and the manual say to stop the taps, keep the consumers, and raise `log.limit_bytes` if a stream still lacks a checkpoint. That removes both causes,
and ends no flow.

**Test.** With the builds of 0.1.0 and 0.2.0 and 256 MiB logs, every stream had its checkpoint after the minute, the second upgrade was accepted, and each query had
one event. CI has neither build, so `test_refusal_changes_no_data_and_ends_at_a_recovery` checks the message, and `test_upgrade_after_a_raised_log_limit_has_each_event_once` starts from
an archive of 0.2.0 that has followed it.
