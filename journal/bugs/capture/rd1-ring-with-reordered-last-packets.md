# RD1: a ring that is overwritten in place repeated packets again

**Found by** a model tester, as a regression of the fix of RB3.

**Symptom.** 1,800 packets gave 3,596 events if the old capture's last two were out of order.

**Cause.** An old packet had to be no later than the old capture's last one, which need not be its latest.

**Fix.** That condition is gone. The checksum of the old last packet's header already identifies the capture.

**Test.** `test_file_whose_last_packets_are_out_of_order_is_overwritten_in_place`.
