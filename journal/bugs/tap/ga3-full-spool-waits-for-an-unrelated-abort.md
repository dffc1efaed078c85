# GA3: input that exceeds its spool waits for the abort of an unrelated generation

**Found by.** A model tester. It is a regression of the [wait for a pending abort](zt6-rerun-during-an-incomplete-abort.md).

**Symptom.** A pipe that repeated a generation larger than `--spool-bytes` was not read until the sink returned, because another input's abort was pending.

**Cause.** The tap keeps the input's start while any abort is pending, and waits once the spool is full.

**Fix.** A generation does not count if its mapping has another first packet than the input. No later comparison can match it or report it as a loss.

**Still open.** The tap still waits if the aborted generation is a library's or has no mapping, or if it has not compared its own first packet, as with a
directory that has a ledger. A library's generation may continue the input at a match that the tap has not reached yet. Ignoring every generation that the
head excludes was rejected by reading, because the tap would release the start that it needs to report such a loss. It was not built.

**Tests.** `PrefixVerifier.IgnoresAPendingAbortWithAnotherFirstPacket` and `test_full_spool_does_not_wait_for_an_unrelated_abort[False]` fail without the fix.
`[True]` is expected to fail.
