# An exited tap's request superseded a disconnected one

Collected by a model from the earlier journal and manual. The running tap failed at its reconnect.

**Cause.** Any other opening was final, even if nothing followed it.

**Fix.** The refusal has `may_reopen`. `send` and both libraries then open the generation exclusively, and continue if its
checksum is one of their own. Every reconnect now checks that. Making each tap ask twice was rejected, because it changes
every resume of other clients.

**Cost.** An appended protocol field.

**Tests.** `TapRestartTest.OpenOfAnExitedTapDoesNotSupersedeADisconnectedOne`, `test_disconnected_tap_continues_only_after_a_tap_that_has_changed_nothing`.
