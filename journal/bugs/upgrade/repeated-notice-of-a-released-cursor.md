# The notice of an ignored 0.1.0 cursor was repeated for files that were sent

**Found by** CI: `test_removed_file_of_a_released_cursor_is_reported` failed there, and in 20 of 200 reruns. It is a regression of [YO4's fix](yo4-changed-file-of-a-released-cursor.md).

**Symptom.** A later run said again that older files "may be repeated", although it sent nothing.

**Cause.** The notice depended on whether an older file was queued. A sent file is queued too, for verification, if its status has changed or if its change time was under 50 ms old at the last listing.

**Fix.** The notice needs an older file that is not empty and of which the ledger has sent nothing.

**Test.** That test now also changes the file's mode before a third run. It failed 5 of 5 times without the fix, and passes 200 of 200 with it.
