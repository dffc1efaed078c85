# RD9: after a recovery, a directory whose generation had expired reported a false loss

**Found by** a model tester, as a regression of QT7.

**Symptom.** Each run without a new file exited 11, and its advice would repeat everything.

**Cause.** A run that saw the generation expired kept its `last-*` file, and a later recovery made the absence look like a loss.

**Fix.** That run marks the generation as expired in the file. Removing the file, the first fix, made the tap take another host's aborted generation for its own (UT5,
found by a model tester; `test_abort_of_another_input_does_not_fail_an_expired_directory`). A loss that another host has filled is no longer reported either.

**Open, and no fix exists.** Suppose that no run comes between the expiry and the recovery. In one history the generation is closed, delivered and
expires. In another it stays open with unprocessed chunks. Both then lose every copy of the partition at the same time. `stream close` does not involve
the tap's host, so its files are equal, and the recovered partition is empty in both. The sink may have deleted the results in both. The second history
needs exit status 11, so the first gets it too. The message now names both possibilities.

The same holds without an expiry: a run ends at the acceptance, and the stages may or may not finish its chunks before ingress is lost. While the sink retains the stream it could tell, but a tap's
credential cannot read it, and the recovered partition has no record of the stream. That needs a new request from ingress to the sink, and was not built.

**Tests.** `test_generation_that_expired_before_a_recovery_is_no_loss`; `test_unnoticed_expiry_before_a_recovery_is_no_loss` and `test_delivered_directory_is_no_loss_of_a_recovery` are expected to fail.
