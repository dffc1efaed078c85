# SO2: after a restore from a backup, a directory's rerun exited 0 although its files were lost

**Found by** a model tester.

**Symptom.** The files that were sent after the backup were missing, and later runs exited 0 without a message.

**Cause.** A restore keeps the partition's history, so the tap took its last generation's absence for an expiry.

**Fix.** The tap also stores how many chunks of that generation were acknowledged. Only a restore takes a name back to fewer chunks, or to
a generation that is not higher, so either is a loss, and the run exits 11. For a name without generations, the reply to a query now has the one that would be created.

**Found in the fix** by a model tester (UT4). A run that had begun the next generation had replaced the count, and `stream close` or another host raised the cluster's. The tap now keeps
the last acknowledged position until the next one, and compares its bytes and checksum. `test_later_event_hides_no_loss_of_a_restore` shows it.

**Limit.** A crashed pipe whose whole spool was accepted is not compared, so its next tap does not report a restore. The generation that would be created is a bound for many names. If the backup has no generation of the name, and the bound is above the lost one, the loss still looks like an expiry.

**Cost.** One small write without synchronization per acknowledgment of live input.

**Test.** `test_directory_reports_that_a_restore_has_lost_its_files`.
