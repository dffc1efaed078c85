# WO2: a live tap reported lost data although the disks returned

**Found by** a model tester.

**Symptom.** Two ingress nodes started without their volumes, and then with them. Every packet was delivered, but the tap said that accepted data was lost, and exited 11.

**Cause.** The map calls the partition lost until a holder returns or `cluster recover` runs. The tap took that for final.

**Fix.** It waits while the map says so. After a recovery, the next sender compares the generations with what the spool has released, and reports the loss.

**Test.** `test_partition_whose_disks_return_is_no_loss`.
